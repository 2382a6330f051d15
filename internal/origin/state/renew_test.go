package state

import (
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

func TestARenewedRequestOutlastsAnyNumberOfOthersAndLandsOnce(t *testing.T) {
	f := newFixture(t)
	f.Apply(Command{Raise: Version6})
	slow, unrenewed := f.change(builder, ""), f.change(builder, "")
	overtake := func() {
		for range 3 {
			for range MaxRequests / 2 {
				f.Requests.refuse(admin.Name, f.NewRequestID(), errWithdrawn)
			}
			f.Apply(Command{By: builder, Renew: slow.Publish.ID})
			f.Apply(Command{By: admin, Renew: unrenewed.Publish.ID}) // which is not the admin's
			f = f.restored()
		}
	}
	if f.NeedsRenewal(builder, slow.Publish.ID) {
		t.Error("a new id costs a log entry")
	}
	overtake()
	f.Apply(Command{By: builder, Renew: unrenewed.Publish.ID}) // too late
	f.fails(unrenewed, control.ErrForgotten)
	f.must(slow)
	overtake()
	f.fails(f.rebased(slow), control.ErrForgotten)
}
