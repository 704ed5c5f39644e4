package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// source is what a package's files, tests included, say about how to run it.
type source struct {
	// hasGoroutines is false if nothing in it starts one. The race detector then has nothing to find.
	hasGoroutines bool

	// sameIfShort lists the tests that -short cannot change, since they never ask for it.
	sameIfShort []string
}

func readSource(dir string) (s source, err error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.go")) // A folder's name has no pattern.
	mentions := map[string][]string{}                     // by the name of a declaration in the tests
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return s, err
		}
		for node := range ast.Preorder(file) {
			s.hasGoroutines = s.hasGoroutines || startsGoroutine(node)
		}
		if strings.HasSuffix(path, "_test.go") {
			noteMentions(file, mentions)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(mentions)) {
		// What runs before the tests may change any of them.
		if strings.HasPrefix(name, "Test") && name != "TestMain" && !asksIfShort(mentions, name, "TestMain", "init") {
			s.sameIfShort = append(s.sameIfShort, name)
		}
	}
	return s, nil
}

func startsGoroutine(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.GoStmt:
		return true
	case *ast.SelectorExpr:
		return node.Sel.Name == "Go" || node.Sel.Name == "AfterFunc"
	case *ast.ImportSpec: // These are for code that has goroutines elsewhere.
		return node.Path.Value == `"testing/synctest"` || strings.HasPrefix(node.Path.Value, `"`+module+"internal/lab/bubble")
	}
	return false
}

// noteMentions lists the names that each function, method and variable mentions. Methods of one name count as one.
func noteMentions(file *ast.File, mentions map[string][]string) {
	note := func(name *ast.Ident, declaration ast.Node) {
		for node := range ast.Preorder(declaration) {
			if ident, ok := node.(*ast.Ident); ok {
				mentions[name.Name] = append(mentions[name.Name], ident.Name)
			}
		}
	}
	for _, declaration := range file.Decls {
		switch declaration := declaration.(type) {
		case *ast.FuncDecl:
			note(declaration.Name, declaration)
		case *ast.GenDecl:
			for _, spec := range declaration.Specs {
				if values, ok := spec.(*ast.ValueSpec); ok {
					for _, name := range values.Names {
						note(name, values)
					}
				}
			}
		}
	}
}

// asksIfShort reports whether some declarations lead to testing.Short or tool.SkipIfShort.
// TestOnlyTestsAskIfShort makes sure that there is no other way to ask.
func asksIfShort(mentions map[string][]string, names ...string) bool {
	seen := map[string]bool{}
	for i := 0; i < len(names); i++ {
		if !seen[names[i]] {
			seen[names[i]] = true
			names = append(names, mentions[names[i]]...)
		}
	}
	return seen["Short"] || seen["SkipIfShort"]
}
