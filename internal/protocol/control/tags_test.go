package control

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestATagThatIsRefusedHasAKnownOutcome(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		for want, answer := range map[error]error{fail.ErrUnavailable: Decided{fail.ErrUnavailable}, fail.ErrUnknownOutcome: &RetryError{Reason: "no quorum"}} {
			mux := http.NewServeMux()
			Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
			Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) { return Ticket{}, nil })
			Tag.Handle(mux, func(context.Context, Caller, Tagging) (uint64, error) { return 0, answer })
			client := f.client(time.Minute, f.serve(mux))
			if _, err := client.Tag(t.Context(), Tagging{Name: "t"}); !errors.Is(err, want) {
				t.Errorf("%v gave %v", answer, err)
			}
		}
	})
}
