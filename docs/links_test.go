package docs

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
	fencedCode    = regexp.MustCompile("(?ms)^```.*?^```")
	markdownLink  = regexp.MustCompile(`\]\(([^):\s]+)\)`) // a colon would make it an outside address
	heading       = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

func prose(files fs.FS, page string) string {
	text, _ := fs.ReadFile(files, page) // what is not a page has no links and no headings
	return fencedCode.ReplaceAllString(string(text), "")
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(notInAnAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

// brokenLinks returns the relative links of a page that lead to no file, or to no heading.
func brokenLinks(files fs.FS, page string) (broken []string) {
	for _, match := range markdownLink.FindAllStringSubmatch(prose(files, page), -1) {
		file, anchor, _ := strings.Cut(match[1], "#")
		target := page
		if file != "" {
			target = path.Join(path.Dir(page), file)
		}
		if _, err := fs.Stat(files, target); err != nil || anchor != "" && !slices.Contains(anchors(prose(files, target)), anchor) {
			broken = append(broken, match[1])
		}
	}
	return broken
}

func TestLinksInTheDocsLeadSomewhere(t *testing.T) {
	repository := os.DirFS("..")
	for _, pattern := range []string{"*.md", "*/*.md", "journal/bugs/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		if len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			for _, link := range brokenLinks(repository, page) {
				t.Errorf("%s links to %s", page, link)
			}
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("## The `run` command\n```sh\n# comment\n```\n")},
		"docs/a.md": {Data: []byte("# A\n[1](#a) [2](../README.md#the-run-command) [3](https://example.com) [4](../docs)\n" +
			"[5](b.md) [6](#b) [7](../README.md#comment)\n")},
	}
	if got, want := brokenLinks(files, "docs/a.md"), []string{"b.md", "#b", "../README.md#comment"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheIndexesNameEveryPage(t *testing.T) {
	repository := os.DirFS("..")
	indexes := map[string]string{
		"README.md":              "docs/*.md",
		"journal/README.md":      "journal/*.md",
		"journal/bugs/README.md": "journal/bugs/*.md",
	}
	for index, pattern := range indexes {
		pages, _ := fs.Glob(repository, pattern)
		for _, page := range pages {
			link := strings.TrimPrefix(page, path.Dir(index)+"/")
			if page != index && !strings.Contains(prose(repository, index), "]("+link+")") {
				t.Errorf("%s does not link to %s", index, page)
			}
		}
	}
}
