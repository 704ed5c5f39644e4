package mutants

import (
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const (
	internal = "../../.."

	// chosenMutant is the variable of the environment that turns one mutant on, to show that some test notices the
	// broken rule. Only the patched build reads it, and only this package's tests should set it. There is no gain to
	// measure. See journal/simulator.md.
	chosenMutant = "PERCH_MUTANT"
)

// A patch replaces a fragment that occurs once in a function. The function is named as
// "package.Name" or "package.Receiver.Name".
type patch struct{ in, old, new string }

// tree is the source with every mutant in it.
//
// A build for each mutant would take minutes, so they share one. A function that is
// patched begins with a patched copy of its own body, which runs only for that mutant:
//
//	func f() {
//		if mutant == "R2/floor" {
//			...the body, patched...
//			return
//		}
//		...the body...
//	}
type tree struct {
	functions map[string]*function
	files     map[string]*file  // by path
	folders   map[string]string // by the package's name
}

type file struct {
	pkg, text string
	functions []*function // in order
}

type function struct {
	path      string
	open, end int // offsets just within its braces
	body      string
	returns   bool
	copies    string
}

// load reads all of internal, tests included. Having read them also makes `go test` run
// this test again when one changes.
func load(t *testing.T) *tree {
	tr := &tree{functions: map[string]*function{}, files: map[string]*file{}, folders: map[string]string{}}
	root, err := filepath.Abs(internal)
	must(t, err)
	for _, path := range append(sources(t, root), sources(t, filepath.Join(root, "..", "client"))...) {
		text, err := os.ReadFile(path)
		must(t, err)
		syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
		must(t, err)
		f := &file{pkg: filepath.Base(filepath.Dir(path)), text: string(text)}
		tr.files[path] = f
		if other := tr.folders[f.pkg]; other != "" && other != filepath.Dir(path) {
			t.Fatalf("a patch could not tell %s from %s", other, filepath.Dir(path))
		}
		tr.folders[f.pkg] = filepath.Dir(path)
		for _, decl := range syntax.Decls {
			if d, ok := decl.(*ast.FuncDecl); ok && d.Body != nil {
				fn := &function{path: path, open: int(d.Body.Lbrace-syntax.FileStart) + 1, end: int(d.Body.Rbrace - syntax.FileStart)}
				fn.body, fn.returns = f.text[fn.open:fn.end], d.Type.Results != nil
				f.functions, tr.functions[f.pkg+"."+nameOf(d)] = append(f.functions, fn), fn
			}
		}
	}
	return tr
}

// sources lists the Go files of every package under a folder.
func sources(t *testing.T, root string) (paths []string) {
	must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "testdata":
			return filepath.SkipDir
		case filepath.Ext(path) == ".go":
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func nameOf(d *ast.FuncDecl) string {
	if d.Recv != nil {
		for node := range ast.Preorder(d.Recv.List[0].Type) {
			if receiver, ok := node.(*ast.Ident); ok {
				return receiver.Name + "." + d.Name.Name
			}
		}
	}
	return d.Name.Name
}

// add gives each function that a mutant patches its copy.
func (tr *tree) add(m mutant) error {
	bodies := map[*function]string{}
	for _, p := range m.patches {
		fn := tr.functions[p.in]
		if fn == nil {
			return fmt.Errorf("there is no function %s any more", p.in)
		}
		if bodies[fn] == "" {
			bodies[fn] = fn.body
		}
		if n := strings.Count(bodies[fn], p.old); n != 1 {
			return fmt.Errorf("%s has %q %d times, not once", p.in, p.old, n)
		}
		bodies[fn] = strings.Replace(bodies[fn], p.old, p.new, 1)
	}
	for fn, body := range bodies {
		if !fn.returns {
			body += "\nreturn"
		}
		fn.copies += fmt.Sprintf("\nif mutant == %q {%s\n}\n", m.name, body)
	}
	return nil
}

// overlay writes the patched files in a folder, and returns the path of their list for -overlay.
func (tr *tree) overlay(dir string) (list string, err error) {
	replace := map[string]string{}
	write := func(name string, text []byte) string {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o600))
		return filepath.Join(dir, name)
	}
	for path, f := range tr.files {
		if patched := f.patched(); patched != f.text {
			replace[path] = write(f.pkg+"_"+filepath.Base(path), []byte(patched))
			replace[filepath.Join(filepath.Dir(path), "mutant.go")] = write(f.pkg+".mutant",
				fmt.Appendf(nil, "package %s\nimport \"os\"\nvar mutant = os.Getenv(%q)\n", f.pkg, chosenMutant))
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always encode.
	list = write("overlay.json", text)
	return list, err
}

func (f *file) patched() string {
	var text strings.Builder
	done := 0
	for _, fn := range f.functions {
		text.WriteString(f.text[done:fn.open] + fn.copies)
		done = fn.open
	}
	return text.String() + f.text[done:]
}

// build compiles the tests of some packages into a folder.
func (tr *tree) build(dir string, packages []string) error {
	overlay, err := tr.overlay(dir)
	if err != nil {
		return err
	}
	// Without debugging information, the build takes less time.
	command := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", overlay, "-o", dir+string(filepath.Separator))
	for _, pkg := range packages {
		command.Args = append(command.Args, tr.folders[pkg])
	}
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("a mutant's patch no longer compiles: %w\n%s", err, out)
	}
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
