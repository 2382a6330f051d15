package redirector

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const farRoundTrip = 80 * time.Millisecond

// simulateFarMirror runs three redirectors and one mirror, whose answers take long to arrive.
func simulateFarMirror(t *testing.T, test func(*site, []*door)) {
	files := testrepo.Files{}
	for i := range 100 {
		files[fmt.Sprintf("pool/p%d_1.deb", i)] = "package"
	}
	simulateThree(t, func(s *site, doors []*door) {
		s.Publish(files, s.a)
		s.List(s.a)
		s.a.Break(func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			time.Sleep(farRoundTrip)
			honest.ServeHTTP(w, r)
		})
		for _, d := range doors { // so that they have never had a quicker answer
			d.start()
			settle()
		}
		test(s, doors)
	})
}

// apt has been using both entries. The mirror's long polls stay open.
func TestAptIsNotSentBackToAMirrorThatFailedItByWayOfAPeer(t *testing.T) {
	for name, c := range map[string]struct {
		headers []string
		earlier int
	}{
		"directly":       {as(1), 2 * carefulRun},
		"behind a proxy": {append(as(1), "Via", "1.1 proxy"), carefulRun - 1},
	} {
		t.Run(name, func(t *testing.T) {
			simulateFarMirror(t, func(s *site, doors []*door) {
				doors[0].wantStatus(http.StatusFound, "/pool/lib_1.deb", c.headers...)
				for i := range c.earlier {
					doors[1].wantStatus(http.StatusFound, fmt.Sprintf("/pool/p%d_1.deb", i), c.headers...)
				}
				time.Sleep(time.Millisecond)
				s.a.Break(refuse)
				doors[1].wantBody("lib 1", "/pool/lib_1.deb", c.headers...)
			})
		})
	}
}

func TestPipelinedRequestsShareAProbe(t *testing.T) {
	const depth = 10
	simulateFarMirror(t, func(s *site, _ []*door) {
		conn := must(s.network.Dial(t.Context(), "tcp", string(s.config.Listen)))
		defer conn.Close()
		answers, began := bufio.NewReader(conn), time.Now()
		for batch := range 200 / depth {
			if batch == 100/depth { // another machine at the address installs the same
				s.get("/a/InRelease", "User-Agent", apt)
				began = time.Now()
			}
			var requests strings.Builder
			for i := range depth {
				fmt.Fprintf(&requests, "GET /pool/p%d_1.deb HTTP/1.1\r\nHost: door\r\nUser-Agent: %s\r\n\r\n", (batch*depth+i)%100, apt)
			}
			must(conn.Write([]byte(requests.String())))
			for range depth {
				answer, err := http.ReadResponse(answers, nil)
				if err != nil || answer.StatusCode != http.StatusFound {
					t.Fatal(answer, err)
				}
				answer.Body.Close()
			}
			if took := time.Since(began); took > 100/depth*farRoundTrip {
				t.Fatalf("by batch %d, a hundred packages had waited %v", batch, took)
			}
		}
	})
}

func TestALongRunBehindAProxyWaitsForFewProbes(t *testing.T) {
	simulateFarMirror(t, func(s *site, _ []*door) {
		var waited time.Duration
		for i := range 100 {
			time.Sleep(farRoundTrip / 10)
			began := time.Now()
			s.wantStatus(http.StatusFound, fmt.Sprintf("/pool/p%d_1.deb", i), append(as(1), "Via", "1.1 proxy")...)
			waited += time.Since(began)
		}
		if waited > (carefulRun+3)*farRoundTrip {
			t.Errorf("a hundred packages waited %v", waited)
		}
	})
}
