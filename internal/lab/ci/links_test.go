package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	linkTarget  = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingLine = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksBetweenPagesLeadSomewhere(t *testing.T) {
	for _, link := range brokenLinks(t, os.DirFS("../../..")) {
		t.Error("no such file or heading:", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#the-once-rule) [b](docs/b.md) [c](docs/a.md#comment) `[d](e)`")},
		"docs/a.md": {Data: []byte("# The `ONCE` rule\n```\n# comment\n```\n[up](../README.md) [here](#gone)")},
	}
	want := []string{"README.md: docs/b.md", "README.md: docs/a.md#comment", "docs/a.md: #gone"}
	if got := brokenLinks(t, tree); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// brokenLinks lists the relative links whose file or heading does not exist.
func brokenLinks(t *testing.T, tree fs.FS) []string {
	var broken []string
	for _, page := range pagesOf(t, tree) {
		text := codeSpan.ReplaceAllString(proseOf(t, tree, page), "")
		for _, link := range linkTarget.FindAllStringSubmatch(text, -1) {
			if !strings.Contains(link[1], "://") && !leadsSomewhere(t, tree, page, link[1]) {
				broken = append(broken, page+": "+link[1])
			}
		}
	}
	return broken
}

// pagesOf does not walk the whole tree, since other tests install packages there that have pages of their own.
func pagesOf(t *testing.T, tree fs.FS) []string {
	var pages []string
	for _, folder := range []string{".", "docs", "internal", "journal", "journal/*", "spec"} {
		found, _ := fs.Glob(tree, path.Join(folder, "*.md")) // the pattern is well formed
		pages = append(pages, found...)
	}
	if len(pages) == 0 {
		t.Fatal("found no pages")
	}
	return pages
}

func leadsSomewhere(t *testing.T, tree fs.FS, page, link string) bool {
	file, anchor, _ := strings.Cut(link, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	if _, err := fs.Stat(tree, page); err != nil {
		return false
	}
	return anchor == "" || slices.Contains(anchorsOf(proseOf(t, tree, page)), anchor)
}

// anchorsOf names the headings as GitHub does.
func anchorsOf(text string) []string {
	var anchors []string
	for _, heading := range headingLine.FindAllStringSubmatch(text, -1) {
		words := linkTarget.ReplaceAllString(heading[1], "")
		words = punctuation.ReplaceAllString(strings.ToLower(words), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func proseOf(t *testing.T, tree fs.FS, page string) string {
	text, err := fs.ReadFile(tree, page)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}
