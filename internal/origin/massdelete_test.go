package origin_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/control"
)

func TestFoldersThatStayDoNotExcuseFilesThatGo(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		tree := files{}
		var packages, folders []string
		for i := range 6 {
			packages = append(packages, fmt.Sprintf("pool/%d/amd64/p.deb", i))
			folders = append(folders, fmt.Sprintf("pool/%d/amd64", i))
			tree[packages[i]] = "p"
		}
		base, client := c.Publish(tree), c.Client(c.AdminKey)
		for _, d := range []struct {
			paths []string
			want  error
		}{
			{packages[:3], nil},
			{packages[:4], control.ErrMassDelete},
			{folders[:3], nil},
			{folders[:4], control.ErrMassDelete},
			{[]string{"pool/0", "pool/1", "pool/2"}, nil},
		} {
			if _, err := (change{Request: request{Base: base, DryRun: true}, Delete: d.paths}).Send(t.Context(), client); !errors.Is(err, d.want) {
				t.Errorf("%q: %v", d.paths, err)
			}
		}
	})
}
