// Package scripts tests what the release script packs.
package scripts

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern   = regexp.MustCompile("`[^`\n]*`")
	linkPattern       = regexp.MustCompile(`\]\(([^):#]*)(#[^)]*)?\)`) // A target with a scheme does not match.
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorsPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestEachLinkInTheArchiveHasATargetInIt(t *testing.T) {
	checkout := os.DirFS("..")
	contents, err := fs.ReadFile(checkout, "scripts/archive-contents")
	require.NoError(t, err)
	targets, pages := map[string]bool{}, map[string]string{}
	for root := range strings.FieldsSeq(string(contents)) {
		require.NoError(t, fs.WalkDir(checkout, root, func(name string, _ fs.DirEntry, err error) error {
			if targets[name] = true; err != nil || path.Ext(name) != ".md" {
				return err
			}
			text, err := fs.ReadFile(checkout, name)
			pages[name] = codeBlockPattern.ReplaceAllString(string(text), "")
			for _, heading := range headingPattern.FindAllStringSubmatch(pages[name], -1) {
				anchor := name + "#" + strings.ReplaceAll(nonAnchorsPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-")
				unique := anchor
				for repeatCount := 1; targets[unique]; repeatCount++ {
					unique = fmt.Sprintf("%s-%d", anchor, repeatCount)
				}
				targets[unique] = true
			}
			return err
		}))
	}
	require.Contains(t, pages, "README.md")
	for name, text := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			target := name
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if !targets[target+link[2]] {
				t.Errorf("%s links to %q, which is not in the archive; see scripts/archive-contents", name, link[1]+link[2])
			}
		}
	}
}
