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

// recover recovers the one node, and asks no mirror but those named.
func (in incident) recover(choices plan.Choices, mirrors ...string) {
	node := in.Nodes[0]
	node.Stop()
	choices.Without = []string{plan.SilentMirrors}
	must(recovery.Options{
		ConfigFile: node.ConfigFile, DataDir: node.Dir, RootKeyFile: in.RootKey, Mirrors: mirrors, Choices: choices, Logger: slog.New(slog.DiscardHandler),
	}.Run(in.t.Context()))
	node.Start()
}

// loseATakedownAndARevocation puts the origin back on a backup, and loses the admin's notes.
// It returns the settings of the one mirror that knows better, which is stopped, and the revoked key's client.
func (in incident) loseATakedownAndARevocation() (Config, *control.Client) {
	t, node, backup := in.t, in.Nodes[0], in.t.TempDir()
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
	return settings, leaked
}

func TestNoRotationOrRecoveryUndoesATakedownOrARevocation(t *testing.T) {
	for name, replaceKey := range map[string]func(incident){
		"a rotation":               incident.rotate,
		"a recovery":               func(in incident) { in.recover(plan.Choices{}) },
		"a recovery after a theft": func(in incident) { in.recover(plan.Choices{Stolen: true, UpTo: 1}) },
		"a recovery, and then a rotation": func(in incident) {
			in.recover(plan.Choices{})
			in.rotate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
				in, node := incident{origin, t}, origin.Nodes[0]
				settings, leaked := in.loseATakedownAndARevocation()
				replaceKey(in)
				head := in.Publish(map[string]string{"other": "file"})
				tiny := fmt.Sprintf("/v/%d/tiny", head)
				peer := in.follow(Config{Repo: in.RepoFile, Data: t.TempDir()}, head)
				peer.expect(tiny, http.StatusOK, smallMalware)
				node.Stop()
				for range 2 { // also after a restart
					away := start(t, settings, peer.url)
					away.await(head)
					time.Sleep(10 * time.Second)
					away.expect(tiny, http.StatusUnavailableForLegalReasons, nil)
					in.wantOffDisk(settings.Data, smallMalware)
					away.stop()
				}

				node.Start()
				away := in.follow(settings, head)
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

func TestATakedownOutlastsRecoveriesBetweenWhichItsMirrorReachesNoOrigin(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
		in, node := incident{origin, t}, origin.Nodes[0]
		settings, leaked := in.loseATakedownAndARevocation()
		in.recover(plan.Choices{})
		var head uint64
		for round := range 7 {
			backup, last := t.TempDir(), round == 6
			node.Stop()
			check(t, os.CopyFS(backup, os.DirFS(node.Dir)))
			node.Start()
			if !last {
				in.Grant(credential.Publisher, fmt.Sprint("lost-", round))
			}
			head = in.Publish(map[string]string{"other": fmt.Sprint(round)})
			peer := in.follow(Config{Repo: in.RepoFile, Data: t.TempDir()}, head)
			node.Stop()
			away := start(t, settings, peer.url)
			away.await(head)
			time.Sleep(10 * time.Second)
			away.expect(fmt.Sprintf("/v/%d/tiny", head), http.StatusUnavailableForLegalReasons, nil)
			away.stop()
			peer.stop()
			if last {
				break
			}
			node.Wipe()
			check(t, os.CopyFS(node.Dir, os.DirFS(backup)))
			check(t, os.RemoveAll(in.AdminKey+".notes"))
			node.PassAsSnapshot()
			node.Reboot()
			node.Start()
			in.recover(plan.Choices{})
		}

		node.Start()
		in.follow(settings, head)
		eventually(t, "the order to come back", func() bool {
			return trust.Takedowns{Orders: must(in.Admin.Compliance(t.Context(), 0)).Orders}.InForce()
		})
		if _, err := leaked.Begin(t.Context()); !errors.Is(err, control.ErrDenied) {
			t.Errorf("the revoked key got %v", err)
		}
	})
}

func TestATakedownThatARecoveryIsToldToDropStaysDropped(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
		in := incident{origin, t}
		settings, _ := in.loseATakedownAndARevocation()
		in.Nodes[0].Stop()
		m := in.follow(settings, 1)
		in.recover(plan.Choices{Stolen: true, UpTo: 1, DropOrders: []string{plan.OtherOrders}, TrustCheckpoints: true}, m.url)
		head := in.Publish(map[string]string{"other": "file"})
		time.Sleep(2 * time.Minute)
		m.expect(fmt.Sprintf("/v/%d/tiny", head), http.StatusOK, smallMalware)
		m.expect("/v/1/tiny", http.StatusOK, smallMalware)
	})
}

func TestAMirrorWithNoKeyGivesTheOriginATakedownThatARecoveryMissed(t *testing.T) {
	t.Parallel()
	testcluster.Simulate(t, testcluster.Options{Nodes: 1}, func(t *testing.T, origin *testcluster.Cluster) {
		in := incident{origin, t}
		settings, leaked := in.loseATakedownAndARevocation()
		in.recover(plan.Choices{})
		settings.Key = ""
		in.follow(settings, trust.EpochSize+1)
		time.Sleep(time.Minute)
		(&running{t: t, url: origin.Nodes[0].URL}).expect(fmt.Sprintf("/v/%d/tiny", trust.EpochSize+1), http.StatusUnavailableForLegalReasons, nil)
		if _, err := leaked.Begin(t.Context()); !errors.Is(err, control.ErrDenied) {
			t.Errorf("the revoked key got %v", err)
		}
	})
}

func TestATakedownThatCameBackOutlastsTheNextRecoveryOnAnotherMirror(t *testing.T) {
	simulateLoss(t, func(s *lossSite) {
		first, second := s.listed("first"), s.listed("second")
		s.change(map[string]string{"bad": "backdoor"})
		s.backUp()
		must(s.Admin.TakeDown(s.t.Context(), control.Takedown{Path: "bad", Reason: "a backdoor"}))
		s.comeBack(first)
		first.stop()
		check(s.t, os.Remove(s.AdminKey+".notes"))
		s.loseDisk()
		s.backUp()
		s.comeBack(first, second)
		first.stop()
		second.stop()
		s.loseDisk()
		s.comeBack(second)
		(&running{t: s.t, url: s.Nodes[0].URL}).expect(fmt.Sprintf("/v/%d/bad", s.version), http.StatusUnavailableForLegalReasons, nil)
	})
}
