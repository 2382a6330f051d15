package consensus

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/consensus/replica"
)

// downgradeMark leaves a stopped node's mark as release 0.4.0 would have.
func (c *cluster) downgradeMark(m *machine) {
	marks, err := openMark(c.config(m))
	c.must(err)
	mark, _ := marks.read()
	c.must(marks.close())
	body, err := json.Marshal(map[string]any{"from": mark.From, "to": mark.To, "machine_boot": marks.machineBoot})
	c.must(err)
	name, err := oldMarkName(c.config(m))
	c.must(err)
	m.markDir = c.TempDir()
	c.must(os.WriteFile(filepath.Join(m.markDir, name), appendText(appendText(nil, secondMarkFormat), string(body)), 0o600))
}

func TestAnEarlierReleasesMarkProvesNothingOnceTheNodeHasRunElsewhere(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, others := c.commit("a")
		laggard, moved := others[0], others[1]
		c.expect("a")
		c.stop(moved)
		c.downgradeMark(moved)
		oldMarks := moved.markDir
		moved.markDir = c.TempDir()
		oldDir := c.move(moved)
		c.expect("a")
		c.stop(laggard)
		c.commit("b")

		c.stop(leader, moved)
		moved.dir, moved.markDir = oldDir, oldMarks
		c.start(laggard, moved)
		c.expectNoQuorum()
		c.start(leader)
		c.expect("a", "b")
	})
}

func TestABareMajorityStartsOnAnEarlierReleasesMarks(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		c.commit("a")
		c.expect("a")
		c.stop(c.machines...)
		for _, m := range c.machines[:2] {
			c.downgradeMark(m)
			c.start(m)
		}
		c.commit("b")
	})
}

func TestANodeThatStopsTellsAPeerOnTheEarlierRelease(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		var boot atomic.Uint64
		var told atomic.Bool
		server := &httptest.Server{Listener: c.listen(), Config: &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			for buffer := new(bytes.Buffer); ; {
				e, err := readEnvelope(r.Body, buffer)
				if err != nil {
					return
				}
				boot.Store(e.FromBoot)
				if bytes.Contains(buffer.Bytes(), []byte(`{"farewell":`)) {
					told.Store(true)
				}
			}
		})}}
		server.StartTLS()
		defer server.Close()
		c.listed = append(c.listed, Member{ID: 2, Addr: server.Listener.Addr().String()})
		m := c.machines[0]
		c.start(m)
		c.await("a greeting", func() bool { return boot.Load() != 0 })
		m.node.Load().do(func(r *replica.Replica) {
			r.Receive(replica.Envelope{Header: replica.Header{From: 2, FromBoot: 1, ToBoot: boot.Load(), Echo: 1}}) // with no sample
		})
		c.stop(m)
		if !told.Load() {
			t.Error("the peer got no farewell")
		}
	})
}

func TestAnEarlierReleasesMarkWithAnUncommittedNameTakesAVouch(t *testing.T) {
	onCluster(t, 3, func(_ *testing.T, c *cluster) {
		leader, others := c.commit("a")
		c.expect("a")
		follower, dead := others[0], others[1]
		c.stop(dead)
		c.reboot(follower)
		c.start(follower)
		c.expectNoQuorum() // meanwhile it stores the entry that names it
		c.reboot(leader)
		c.must(follower.node.Load().Vouch())
		c.awaitProven(follower)
		c.stop(follower)
		c.downgradeMark(follower)

		c.start(leader, follower)
		c.must(leader.node.Load().Vouch())
		c.expectNoQuorum()
		c.must(follower.node.Load().Vouch())
		c.commit("b")
		c.expect("a", "b")
	})
}
