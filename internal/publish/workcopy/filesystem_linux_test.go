package workcopy

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnEditThroughAMappingIsSeenOnAnOverlay(t *testing.T) {
	for name, test := range map[string]struct {
		inMemory bool
		options  string
	}{
		"on disk":   {},
		"volatile":  {options: ",volatile"},
		"in memory": {inMemory: true},
	} {
		t.Run(name, func(t *testing.T) {
			mount := func(kind, at, options string) {
				if err := unix.Mount(kind, at, kind, 0, options); err != nil {
					t.Skipf("can't mount %s: %v", kind, err)
				}
				t.Cleanup(func() { check(t, unix.Unmount(at, unix.MNT_DETACH)) })
			}
			layers := t.TempDir()
			if test.inMemory {
				mount("tmpfs", layers, "")
			}
			for _, dir := range []string{"lower", "upper", "work", "tree"} {
				check(t, os.Mkdir(filepath.Join(layers, dir), 0o755))
			}
			tree := filepath.Join(layers, "tree")
			mount("overlay", tree, fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work%s", layers, test.options))
			editThroughMapping(t, tree)
		})
	}
}
