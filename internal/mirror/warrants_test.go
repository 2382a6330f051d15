package mirror

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func (in incident) rotate() { must(in.Admin.Rotate(in.t.Context(), in.RootKey)) }

// recoverAlone recovers the one node, and asks no mirror.
func (in incident) recoverAlone(choices plan.Choices) {
	node := in.Nodes[0]
	node.Stop()
	choices.Without = []string{plan.SilentMirrors}
	must(recovery.Options{
		ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: in.RootKey, Choices: choices, Logger: slog.New(slog.DiscardHandler),
	}.Run(in.t.Context()))
	node.Start()
}

// The origin goes back to a backup, the admin's notes are lost, and the one mirror that knows better is away.
func TestNoRotationOrRecoveryUndoesATakedownOrARevocation(t *testing.T) {
	for name, replaceKey := range map[string]func(incident){
		"a rotation":               incident.rotate,
		"a recovery":               func(in incident) { in.recoverAlone(plan.Choices{}) },
		"a recovery after a theft": func(in incident) { in.recoverAlone(plan.Choices{Stolen: true, UpTo: 1}) },
		"a recovery, and then a rotation": func(in incident) {
			in.recoverAlone(plan.Choices{})
			in.rotate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
				in, node, backup := incident{origin, t}, origin.Nodes[0], t.TempDir()
				in.Publish(map[string]string{"tiny": string(smallMalware)})
				leaked, settings := in.Client(in.Grant(credential.Publisher, "leaked")), in.settings("away")
				node.Stop()
				check(t, os.CopyFS(backup, os.DirFS(node.Dir)))
				node.Start()
				away := in.follow(settings, 1)
				in.takeDown("tiny")
				check(t, in.Admin.Revoke(t.Context(), "leaked"))
				time.Sleep(5 * time.Second)
				away.stop()

				node.Wipe()
				check(t, errors.Join(os.CopyFS(node.Dir, os.DirFS(backup)), os.Remove(in.AdminKey+".notes")))
				node.PassAsSnapshot()
				node.Reboot()
				node.Start()
				replaceKey(in)
				head := in.Publish(map[string]string{"other": "file"})
				tiny := fmt.Sprintf("/v/%d/tiny", head)
				peer := in.follow(Config{Repo: in.RepoFile, Data: t.TempDir()}, head)
				peer.expect(tiny, http.StatusOK, smallMalware)
				node.Stop()
				for range 2 { // also after a restart
					away = start(t, settings, peer.url)
					away.await(head)
					time.Sleep(10 * time.Second)
					away.expect(tiny, http.StatusUnavailableForLegalReasons, nil)
					in.wantOffDisk(settings.Data, smallMalware)
					away.stop()
				}

				node.Start()
				away = in.follow(settings, head)
				eventually(t, "the order to come back", func() bool {
					status, _ := peer.get(tiny)
					return status == http.StatusUnavailableForLegalReasons
				})
				in.awaitCompliance()
				in.wantOffDisk(node.Dir, smallMalware)
				if _, err := leaked.Begin(t.Context()); !errors.Is(err, control.ErrDenied) {
					t.Errorf("the revoked key got %v", err)
				}

				// Once lifted it stays so, though the mirror still has its warrant.
				check(t, in.Admin.Lift(t.Context(), 1))
				head = in.Publish(map[string]string{"again": string(smallMalware)})
				node.Stop()
				node.Start()
				in.rotate()
				time.Sleep(time.Minute)
				away.expect(fmt.Sprintf("/v/%d/again", head), http.StatusOK, smallMalware)
				if orders := must(in.Admin.Compliance(t.Context(), 0)).Orders; (trust.Takedowns{Orders: orders}).InForce() {
					t.Errorf("the orders are %+v", orders)
				}
			})
		})
	}
}
