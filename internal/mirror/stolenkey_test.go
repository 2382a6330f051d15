package mirror

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

// onlineKey returns the first online key, from a node's config.
func onlineKey(c *testcluster.Cluster) trust.Signer {
	secret := regexp.MustCompile(`PRIVATE\+KEY\+[^"']+`).Find(must(os.ReadFile(c.Nodes[0].ConfigFile)))
	return must(trust.NewSigner(string(secret)))
}

// mislead shows a mirror a note that the origin never gave.
func (in incident) mislead(r *running, changes uint32, orders ...trust.Order) {
	note := trust.Takedowns{Repository: in.Repo.Name, Serial: trust.TakedownSerial(1, changes), Orders: orders}
	check(in.t, r.board.PostTakedowns(must(onlineKey(in.Cluster).SignTakedowns(note)).Note))
	eventually(in.t, "the erasure", func() bool { return r.board.State().Erased == note.Serial })
}

func falseOrder(content []byte) trust.Order {
	id := object.Sum(content)
	return trust.Order{ID: 1, File: id, Objects: []object.ID{id}, Reason: "false", Stamp: time.Now().Unix() + 60}
}

func TestRotationUndoesAFalseOrderThoughTheOriginHasNone(t *testing.T) {
	simulateIncident(t, func(in incident) {
		m := in.follow(in.settings("misled"), 1)
		in.mislead(m, 1, falseOrder(smallMalware))
		m.expect("/v/1/tiny", http.StatusUnavailableForLegalReasons, nil)
		state := t.TempDir()
		read := func() error {
			r := must(session.Open(session.Options{Repo: in.Repo, StateDir: state, Mirrors: []string{m.url}, HTTPClient: http.DefaultClient}))
			defer r.Close()
			s, err := r.Pin(in.t.Context())
			if err != nil {
				return err
			}
			return s.CheckOrders(in.t.Context(), manifest.Entry{Sum: object.Sum(smallMalware)})
		}
		if err := read(); !errors.Is(err, fail.ErrTakenDown) {
			in.t.Fatalf("a client of that mirror: %v", err)
		}

		must(in.Admin.Rotate(in.t.Context(), in.RootKey))
		eventually(in.t, "the mirror to give the file", func() bool {
			status, _ := m.get("/v/1/tiny")
			return status == http.StatusOK
		})
		if err := read(); err != nil {
			in.t.Errorf("that client, after the rotation: %v", err)
		}
	})
}

func TestAMirrorWithAFalseNoteIsNamedUntilARotation(t *testing.T) {
	for name, changes := range map[string]uint32{"the highest serial": 1<<32 - 1, "the real serial": 1} {
		t.Run(name, func(t *testing.T) {
			simulateIncident(t, func(in incident) {
				m := in.follow(in.settings("misled"), 1)
				in.mislead(m, changes, falseOrder([]byte("no such file")))
				in.takeDown("tiny")
				time.Sleep(15 * time.Second)
				servers := must(in.Admin.Compliance(in.t.Context(), 0)).Servers
				if !slices.Contains(servers, control.ServerCompliance{Name: "misled", Role: "mirror", State: control.Misled}) {
					in.t.Errorf("the report is %v", servers)
				}
				must(in.Admin.Rotate(in.t.Context(), in.RootKey))
				in.awaitCompliance()
				m.expect("/v/1/tiny", http.StatusUnavailableForLegalReasons, nil)
			})
		})
	}
}
