package kv_test

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// stateMachine has the packages whose code runs for a logged command.
var stateMachine = []string{".", "../dedup", "../effects", "../notice", "../putback", "../script", "../tree", "../window", "../../protocol/master", "../../protocol/once"}

// A map's order differs from node to node, and a client can make two keys with one hash. This test finds each function of the
// state machine that could depend on either. If it names yours, mend that, or say here why no result depends on it.
var (
	takesAnyOrder = excuse(map[string]string{
		"it finds a least value, a count or a sum": "kv.groups.firstNeeded kv.groups.hasRoomFor dedup.quota.renew",
		"it sorts what it finds":                   "kv.Machine.sweepSuspensions",
		"it files each entry under its own key":    "window.spill.take",
		"at most one entry matches":                "kv.UnknownCommand",
		"it deletes each entry by its own age":     "kv.brought.note",
		"it only makes proposals":                  "master.Keeper.Step",
	})

	survivesCollisions = excuse(map[string]string{
		"the hash goes on beside its key": `kv.var kv.op.findFootprint kv.scriptHost.admit kv.gathering.look kv.inputs.read kv.call.orphaned
			kv.freeing.AppendLoads kv.loadRequest.AppendLoads kv.spreadOf window.Window.loadHalf kv.batchOp.receiveShort kv.Machine.applyShort`,
		"whole keys or tokens are then compared": `kv.call.setPairs window.half.placeOf window.half.add window.half.fit window.spill.locate window.spill.get
			dedup.var dedup.numberHash dedup.index.candidates dedup.overflow.candidates`,
		"a collision only costs a look": "kv.keyFilter.mayHave kv.keyFilter.warm kv.loadDeadlines window.Window.WarmIndex window.half.warmEntry",
		"it only guides an origin": `kv.call.noteScriptWork kv.estimator.addScript kv.estimator.growthOf kv.addGrowth kv.guardedOp.noteContention
			kv.Machine.expectsInWindow kv.brought.note kv.brought.find kv.quote.commitInputs kv.quote.closeInputs window.View.Holds window.hints.note`,
		"it only notices damage or a fork":                       "kv.runningHash.add window.appendEntry window.spill.add window.mustMatch window.Window.Seal dedup.diskIndex.read dedup.overflow.moveToFile",
		"the hashes are only counted":                            "kv.WatchList.Confirm",
		"a collision only has an undo leave more, at every node": "kv.NamesOf kv.KeyNames.Member",
		"a user can only confuse watches of its own lane":        "kv.fenceWatches.hold",
		"owners are compared too, from level 5":                  "kv.Machine.Label",
		"it replays logs of the first release, as they ran":      "kv.watches.apply kv.watches.since kv.watches.sweep kv.op.breakWatch",
		"it replays put-backs of level 4, as they ran":           "kv.op.settlePops putback.receiptOf",
	})
)

// excuse takes the functions for each reason, and returns the reason for each function.
func excuse(byReason map[string]string) map[string]string {
	reasons := map[string]string{}
	for reason, names := range byReason {
		for name := range strings.FieldsSeq(names) {
			reasons[name] = reason
		}
	}
	return reasons
}

func TestNoResultRestsOnAMapsOrderOrAUniqueHash(t *testing.T) {
	t.Parallel()
	files, exports := token.NewFileSet(), map[string]string{}
	for _, line := range goList(t, "{{.ImportPath}}\t{{.Export}}", append([]string{"-export", "-deps"}, stateMachine...)...) {
		exports[line[0]] = line[1]
	}
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	found := 0
	for _, line := range goList(t, "{{.Name}}\t{{.Dir}}\t{{join .GoFiles \"\\t\"}}", stateMachine...) {
		var sources []*ast.File
		for _, name := range line[2:] {
			source, err := parser.ParseFile(files, filepath.Join(line[1], name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			sources = append(sources, source)
		}
		s := chanceSearch{&types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}}
		if _, err := config.Check(line[0], files, sources, s.Info); err != nil {
			t.Fatal(err)
		}
		for _, source := range sources {
			ast.PreorderStack(source, nil, func(node ast.Node, stack []ast.Node) bool {
				what, excuses := "a map's order", takesAnyOrder
				if s.trustsHash(node, stack) {
					what, excuses = "a hash being unique", survivesCollisions
				} else if !s.walksMap(node, stack) {
					return true
				}
				found++
				if name := line[0] + "." + declaredName(stack[1]); excuses[name] == "" {
					t.Errorf("%v: %s may depend on %s", files.Position(node.Pos()), name, what)
				}
				return true
			})
		}
	}
	if found == 0 {
		t.Error("the search has missed even the places that are known")
	}
}

func goList(t *testing.T, format string, args ...string) (lines [][]string) {
	out, err := exec.CommandContext(t.Context(), "go", append([]string{"list", "-f", format}, args...)...).Output()
	if err != nil {
		t.Fatal("go list: ", err)
	}
	for line := range strings.Lines(string(out)) {
		lines = append(lines, strings.Split(strings.TrimSuffix(line, "\n"), "\t"))
	}
	return lines
}

func declaredName(declaration ast.Node) string {
	function, isFunction := declaration.(*ast.FuncDecl)
	switch {
	case !isFunction:
		return "var"
	case function.Recv == nil:
		return function.Name.Name
	}
	return fmt.Sprint(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), ".", function.Name)
}

type chanceSearch struct{ *types.Info }

// callee returns a name such as "maps.Keys", without its path or its type.
func (s chanceSearch) callee(node ast.Node) string {
	if call, isCall := node.(*ast.CallExpr); isCall {
		if selector, isSelector := call.Fun.(*ast.SelectorExpr); isSelector && s.Uses[selector.Sel].Pkg() != nil {
			return s.Uses[selector.Sel].Pkg().Name() + "." + selector.Sel.Name
		}
	}
	return ""
}

func (s chanceSearch) isMap(e ast.Expr) bool {
	_, isMap := s.TypeOf(e).Underlying().(*types.Map)
	return isMap
}

func (s chanceSearch) walksMap(node ast.Node, stack []ast.Node) bool {
	if loop, isLoop := node.(*ast.RangeStmt); isLoop {
		return s.isMap(loop.X)
	}
	walkers := []string{"maps.All", "maps.Keys", "maps.Values", "maps.DeleteFunc", "sync.Range", "flat.Values"}
	return slices.Contains(walkers, s.callee(node)) && s.callee(stack[len(stack)-1]) != "slices.Sorted"
}

// trustsHash finds a weak hash that does not go on beside its key, and any hash that is compared or looked up.
func (s chanceSearch) trustsHash(node ast.Node, stack []ast.Node) bool {
	isHash := func(e ast.Expr) bool {
		basic, isBasic := s.TypeOf(e).Underlying().(*types.Basic)
		return isBasic && s.Types[e].Value == nil && basic.Info()&types.IsUnsigned != 0 && strings.Contains(strings.ToLower(types.ExprString(e)), "hash")
	}
	switch node := node.(type) {
	case *ast.BinaryExpr:
		return (node.Op == token.EQL || node.Op == token.NEQ) && (isHash(node.X) || isHash(node.Y))
	case *ast.IndexExpr:
		return s.Types[node.X].IsValue() && s.isMap(node.X) && isHash(node.Index)
	case *ast.CallExpr:
		from, name, _ := strings.Cut(s.callee(node), ".")
		if from == "flat" {
			return slices.ContainsFunc(node.Args, isHash)
		}
		if from == "gate" && name == "Hash" {
			user, isArgument := stack[len(stack)-1].(*ast.CallExpr)
			return !isArgument || !slices.ContainsFunc(user.Args, func(e ast.Expr) bool { return types.ExprString(e) == types.ExprString(node.Args[0]) })
		}
		return slices.Contains([]string{"xxh3", "maphash", "crc32", "fnv"}, from)
	}
	return false
}
