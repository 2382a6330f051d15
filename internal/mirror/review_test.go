package mirror

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

func TestRevertIsNoticedThoughTheTreeHasGrown(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DownloadLimit = 50e3
		m := start(t, c)
		right := make([]byte, 4<<20) // it compresses to nothing
		m.await(u.publish(files{"a": right}))
		mistake := u.publish(files{"a": noise(1, len(right))})
		eventually(t, "the target", func() bool { p := m.status().Progress; return p != nil && p.Target == mistake })
		m.await(u.publish(files{"a": right, "b": {1}}))
		if _, _, err := m.store.Acquire(mistake); err == nil {
			t.Error("the mistake was fetched to its end")
		}
	})
}

func TestMassDeleteThatIsRevertedCostsAFirstCopyNothing(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Minute
		c, big := u.config(), noise(1, 40<<20)
		c.DownloadLimit = 1e6
		m := start(t, c)
		u.publish(files{"big": big, "small": {1}})
		eventually(t, "progress", func() bool { p := m.status().Progress; return p != nil && p.BytesDone > 3<<20 })
		m.await(u.publish(files{"big": nil}))
		m.stop()
		fetched := m.sources.pool.Received()

		c.DownloadLimit = 0
		m = start(t, c)
		m.await(u.publish(files{"small": {2}}))
		check(t, m.store.Collect(t.Context()))
		m.await(u.publish(files{"big": big}))
		if fetched += m.sources.pool.Received(); fetched > 40<<20+4*object.MaxSize+200<<10 {
			t.Errorf("fetched %d bytes", fetched)
		}
	})
}

func TestJumpsToSlightlyNearerVersionsWasteNothingAndHideNothing(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		const parts, size = 12, 200 << 10
		u.retention = 8 * time.Second
		c, tree := u.config(), files{}
		for i := range byte(parts) {
			tree[string('a'+i)] = noise(i, size)
		}
		c.DownloadLimit = 80e3
		m := start(t, c)
		u.publish(tree)
		eventually(t, "the target", func() bool { return m.status().Progress != nil })
		const deleted = 3
		for i := range byte(deleted) {
			version := u.publish(files{string('a' + parts - 1 - i): nil})
			eventually(t, "the jump", func() bool { return m.status().Progress.Target == version })
		}
		if !m.status().Progress.CannotKeepUp {
			t.Error("it doesn't say that its targets were out of reach")
		}
		m.await(1 + deleted)
		if wasted := int(m.sources.pool.Received()) - (parts-deleted)*size; wasted > size/10 {
			t.Errorf("it fetched %d bytes too many", wasted)
		}
	})
}

func TestAVersionWhoseNodesNeverComeDoesNotKeepAMirrorFromJumping(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		c := u.config()
		c.DownloadLimit = 50e3
		m := start(t, c)
		m.await(u.publish(files{"a": {1}}))
		mistake := u.publish(files{"image": noise(1, 8<<20)})
		time.Sleep(10 * time.Second)

		// The source announces a version, and waits for its top node for as long as it is asked to.
		skipped := u.head.Root
		skipped.Version, skipped.Parent, skipped.Tree = mistake+1, u.head.ID(), object.Sum([]byte("elsewhere"))
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			body := must(io.ReadAll(r.Body))
			r.Body = io.NopCloser(bytes.NewReader(body))
			asked := bytes.Contains(body, skipped.Tree[:])
			if asked {
				<-r.Context().Done()
			}
			return asked
		}))
		must(u.board.PostRoot(must(u.online.SignRoot(skipped)).Note))
		time.Sleep(5 * time.Second)
		shown := m.status().Progress.BytesDone
		time.Sleep(10 * time.Second)
		if now := m.status().Progress.BytesDone; now == shown {
			t.Errorf("its progress stays at %d bytes", now)
		}

		u.head.Version++
		reverted := time.Now()
		m.await(u.publish(files{"image": nil}))
		if took := time.Since(reverted); took > 15*time.Second {
			t.Errorf("the revert took %v", took)
		}
	})
}
