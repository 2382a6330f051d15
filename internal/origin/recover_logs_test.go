package origin_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

// A backup may have missed the election of a leader that gave the entry's number to other content.
// So may a folder that seems to be the node's own, since a volume's snapshot does too.
func TestABackupsLogIsNoEvidenceThatAnEntryWasCommitted(t *testing.T) {
	for name, test := range map[string]struct {
		ownIsCopy, otherIsCopy, bothHaveIt bool
		renumbered                         uint64
	}{
		"both folders are the nodes' own": {false, false, false, 2},
		"both have the entry":             {false, false, true, 0},
		"even if one is a copy":           {true, false, true, 0},
		"the recovered one is a copy":     {true, false, false, 2},
		"the running one is a copy":       {false, true, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				leader := c.Leader()
				own, other := othersThan(c, leader)[0], othersThan(c, leader)[1]
				own.AwaitVersion(c.Publish(files{"f": "one"}))
				other.AwaitVersion(1)
				restoreOther := backUp(t, other)
				if !test.bothHaveIt {
					other.Reboot()
				}
				restore := backUp(t, own)
				emptied := change{Request: request{Name: "job", Message: "last words", Overwrite: true, AllowMassDelete: true}, Delete: []string{"f"}}
				testrepo.Must(emptied.Send(t.Context(), c.Client(c.AdminKey)))
				var otherLog []byte
				if test.bothHaveIt {
					own.AwaitVersion(2)
					other.AwaitVersion(2)
					other.Reboot()
					otherLog = logThrough(t, other, "last words")
					restoreOther()
				}
				leader.Wipe()
				own.Stop()
				log := logThrough(t, own, "last words")
				restore()
				check(t, os.WriteFile(filepath.Join(own.Dir, origin.LogPath), log, 0o600))
				if test.bothHaveIt {
					check(t, os.WriteFile(filepath.Join(other.Dir, origin.LogPath), otherLog, 0o600))
				}
				if test.ownIsCopy {
					replaceByCopy(t, own)
				}
				if test.otherIsCopy {
					replaceByCopy(t, other)
				}
				other.Start()
				if done, err := recoveryOf(c, own).Run(t.Context()); err != nil || done.From != 2 || done.Renumbered != test.renumbered {
					t.Errorf("%+v, %v", done, err)
				}

				// Under either number, the job's id stands for its own change.
				own.Start()
				if again, err := emptied.Send(t.Context(), c.Client(c.AdminKey)); err != nil || !again.Repeated {
					t.Errorf("the same job got %+v, %v", again, err)
				}
				_, err := change{Request: request{Name: "job"}, Files: files{"g": "two"}}.Send(t.Context(), c.Client(c.AdminKey))
				wantRefusal(t, err, "another change")
			})
		})
	}
}

func replaceByCopy(t *testing.T, n *testcluster.Node) {
	check(t, os.Rename(n.Dir, n.Dir+".old"))
	check(t, os.CopyFS(n.Dir, os.DirFS(n.Dir+".old")))
}

func TestARecoveryFromADamagedLogAsksToDoWithoutItsRecord(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		node := c.Nodes[0]
		c.Grant(credential.Publisher, "builder")
		c.Publish(files{"f": "one"})
		node.Stop()
		file := filepath.Join(node.Dir, origin.LogPath)
		log := testrepo.Must(os.ReadFile(file))
		log[bytes.Index(log, []byte("builder"))]++
		check(t, os.WriteFile(file, log, 0o600))

		recovery := recoveryOf(c, node)
		_, err := recovery.Run(t.Context())
		wantRefusal(t, err, "add --without "+plan.DamagedFiles)
		recovery.Without = []string{plan.DamagedFiles}
		if done, err := recovery.Run(t.Context()); err != nil || done.From != 1 {
			t.Errorf("%+v, %v", done, err)
		}
	})
}
