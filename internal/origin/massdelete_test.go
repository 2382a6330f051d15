package origin_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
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

func TestAHandfulOfFilesIsAMassDeleteIfItLeavesNone(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		r := request{Base: c.Publish(files{"iso/1": "1", "iso/2": "2"}), DryRun: true}
		for brought, want := range map[string]error{"": control.ErrMassDelete, "iso/3": nil} {
			emptying := change{Request: r, Delete: []string{"iso/1", "iso/2"}}
			if brought != "" {
				emptying.Files = files{brought: "3"}
			}
			if _, err := emptying.Send(t.Context(), c.Client(c.AdminKey)); !errors.Is(err, want) {
				t.Errorf("with %q: %v", brought, err)
			}
		}
	})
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
