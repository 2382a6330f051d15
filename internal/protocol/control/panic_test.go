package control

import (
	"context"
	"net/http"
	"testing"
	"time"
)

func TestAPanicEndsOnlyItsCall(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mux := http.NewServeMux()
		ReadTakedowns.Handle(mux, func(context.Context, Caller, None) (Compliance, error) { panic("a bug") })
		if _, err := ReadTakedowns.Do(t.Context(), f.client(time.Second, f.serve(mux)), None{}); err == nil {
			t.Error("the call succeeded")
		}
		time.Sleep(2 * keepAliveEvery) // a keep-alive would now crash the process
	})
}
