package origin_test

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestANodeThatWasLeftBehindSavesTheVersionsThatTheRecoveryLacks(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"kept": "one", "deleted": "one"}))
		testrepo.Must(recoveryOf(c, c.Nodes[0]).Run(t.Context()))
		c.Nodes[1].Start()
		c.Nodes[2].Start()
		for _, lost := range []change{{Files: files{"added": "two"}}, {Request: request{Overwrite: true}, Delete: []string{"deleted"}}} {
			testrepo.Must(lost.Send(t.Context(), c.Client(c.AdminKey)))
		}
		c.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		for _, n := range c.Nodes[1:] {
			_, advice := get(n.URL + "/status")
			name := regexp.MustCompile(`after 1, up to 3; their changes are in (\S+)`).FindStringSubmatch(advice)
			if name == nil {
				t.Fatalf("it says: %s", advice)
			}
			file := filepath.Join(n.Dir, name[1])
			saved := tar.NewReader(bytes.NewReader(testrepo.Must(os.ReadFile(file))))
			if path, content := testrepo.Must(saved.Next()).Name, testrepo.Must(io.ReadAll(saved)); path != "added" || string(content) != "two" {
				t.Errorf("it saved %q as %s", content, path)
			}
			if header, err := saved.Next(); err == nil {
				t.Errorf("it also saved %s", header.Name)
			}
			if deleted := testrepo.Must(os.ReadFile(file + ".deleted")); string(deleted) != "deleted\x00" {
				t.Errorf("it lists the deletions %q", deleted)
			}
		}
	})
}
