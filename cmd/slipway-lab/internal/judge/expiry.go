package judge

import (
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// checkExpiry looks for an "expired" that came too soon. The moment at which a
// version was superseded isn't visible, so it counts from the last moment at
// which it is known not to have been: on the origin, and on the mirror asked.
func (t *trial) checkExpiry() {
	type offer struct {
		server  string
		version uint64
	}
	lastOffered := map[offer]time.Duration{}
	for _, r := range t.Reads {
		v := t.versions.get(r.Version)
		switch {
		case r.Outcome != history.OK || v == nil:
		case r.Ask == history.Head:
			v.newestAt = max(v.newestAt, r.Start)
		case r.Ask == history.Newest && t.isMirror(r.Server):
			lastOffered[offer{r.Server, r.Version}] = r.Start
		}
	}
	t.versions.list[len(t.versions.list)-1].newestAt = history.Never
	for i, v := range t.versions.list[1:] {
		v.newestAt = max(v.newestAt, t.versions.list[i].newestAt)
	}

	for _, p := range t.Publishes {
		if p.Outcome == history.Expired { // a revert needs the version before it too
			t.checkAge(p.Tag, max(p.Base, p.Source, max(p.Revert, 1)-1), p.End, 0)
		}
	}
	for _, r := range t.Reads {
		if r.Outcome != history.Expired || r.Version == 0 {
			continue
		}
		t.verdict.Expired++
		offeredAt := lastOffered[offer{r.Server, r.Version}]
		if offeredAt > r.Start || t.forgot(r, sighting{Span: history.Span{Start: offeredAt}}) {
			offeredAt = 0
		}
		t.checkAge(reader(r), r.Version, r.End, offeredAt)
	}
}

func (t *trial) checkAge(who string, number uint64, told, offeredAt time.Duration) {
	if v := t.versions.get(number); v != nil && told < max(v.newestAt, offeredAt)+v.Retention {
		t.fail(told, Retention, "%s: version %d has expired, at most %.3f s into a retention of %v",
			who, number, max(told-max(v.newestAt, offeredAt), 0).Seconds(), v.Retention)
	}
}
