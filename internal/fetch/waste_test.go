package fetch

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/object"
)

// A lost packet silences a source for a while, so its rival starts from the same
// end. When both then send, each object would cross the link twice.
func TestRaceThatGainsNothingIsCalledOff(t *testing.T) {
	const count, size = 80, 128 << 10
	scenario(t, count, size, func(f *fixture) {
		own, resumes := &pipe{rate: 125e3}, time.Now().Add(time.Second)
		servers := []*server{f.server("first"), f.server("second"), f.server("third")}
		for _, s := range servers {
			s.pipe, s.tamper = own, func(ctx context.Context, _ *object.Record) error { return sleep(ctx, time.Until(resumes)) }
		}
		f.pool.SetSources([]Source{servers[0], servers[1], servers[2]})
		f.fetchAll()
		var sent int64
		for _, s := range servers {
			sent += s.sent.Load()
		}
		if sent > count*size*21/20 || len(f.pool.Failing()) > 0 {
			f.Errorf("%d bytes were sent for %d; blamed: %v", sent, count*size, f.pool.Failing())
		}
	})
}

// filling is an endless body that, like a chunked one, fills each buffer before it returns.
type filling struct{ *pipe }

func (f filling) Read(p []byte) (int, error) { return len(p), f.carry(context.Background(), len(p)) }

func (f filling) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{Body: io.NopCloser(f)}, nil
}

func TestReadsShowProgressOnSlowLinksAndStayLargeOnFastOnes(t *testing.T) {
	for rate, mostReads := range map[float64]int{30e3: 1000, 125e6: 16} {
		synctest.Test(t, func(t *testing.T) {
			response, err := Transport(filling{&pipe{rate: rate}}, 0).RoundTrip(new(http.Request))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			buffer, reads := make([]byte, object.MaxSize), 0
			for got := 0; got < 2*len(buffer); reads++ {
				start := time.Now()
				n, _ := response.Body.Read(buffer)
				if got += n; time.Since(start) > basePatience/2 {
					t.Fatalf("at %v bytes a second, a read took %v", rate, time.Since(start))
				}
			}
			if reads > mostReads {
				t.Errorf("at %v bytes a second, it took %d reads", rate, reads)
			}
		})
	}
}
