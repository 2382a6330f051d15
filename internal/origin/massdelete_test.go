package origin_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/control"
)

func TestFoldersThatStayDoNotExcuseFilesThatGo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		tree := files{}
		var packages, folders, tops []string
		for i := range 24 {
			packages = append(packages, fmt.Sprintf("pool/%d/amd64/p.deb", i))
			folders = append(folders, fmt.Sprintf("pool/%d/amd64", i))
			tops = append(tops, fmt.Sprint("pool/", i))
			tree[packages[i]] = "p"
		}
		base, client := c.Publish(tree), c.Client(c.AdminKey)
		for _, d := range []struct {
			paths []string
			want  error
		}{
			{packages[:12], nil},
			{packages[:13], control.ErrMassDelete},
			{folders[:12], nil},
			{folders[:13], control.ErrMassDelete},
			{tops[:12], nil},
		} {
			if _, err := (change{Request: request{Base: base, DryRun: true}, Delete: d.paths}).Send(t.Context(), client); !errors.Is(err, d.want) {
				t.Errorf("%q: %v", d.paths, err)
			}
		}
	})
}

// dozens fills each folder with just more than a handful of files.
func dozens(folders ...string) files {
	tree := files{}
	for _, folder := range folders {
		for i := range 12 {
			tree[fmt.Sprint(folder, "/", i)] = "f"
		}
	}
	return tree
}

func TestAHandfulOfFilesIsNoMassDelete(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		tree := dozens("nightly")
		base, all := c.Publish(tree), slices.Sorted(maps.Keys(tree))
		for count, want := range map[int]error{10: nil, 11: control.ErrMassDelete} {
			if _, err := (change{Request: request{Base: base, DryRun: true}, Delete: all[:count]}).Send(t.Context(), c.Client(c.AdminKey)); !errors.Is(err, want) {
				t.Errorf("%d of 12: %v", count, err)
			}
		}
	})
}
