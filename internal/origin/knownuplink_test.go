package origin_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

const closeNotifySize = 24

// A slowConn shares an uplink with others.
type slowConn struct {
	net.Conn
	uplink *rate.Limiter
}

func (c slowConn) Write(b []byte) (written int, _ error) {
	for packet := range slices.Chunk(b, c.uplink.Burst()) {
		wait := c.uplink.ReserveN(time.Now(), len(packet)).Delay()
		if len(b) != closeNotifySize { // which is written under a lock, so that a sleep would stop the simulated clock
			time.Sleep(wait)
		}
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// timeSlowUpload sends 1 MB at 1 Mbit/s, from a publisher that takes so long to connect.
func timeSlowUpload(t *testing.T, c *cluster, seed byte, distance time.Duration, opening control.Opening) time.Duration {
	uplink := rate.NewLimiter(125_000, 1500)
	client := control.NewClientWith(c.Repo.Origins, &http.Transport{
		TLSClientConfig: testrepo.Must(testrepo.Must(credential.Load(c.AdminKey)).ClientTLS(c.Repo.Authority)),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			time.Sleep(distance)
			conn, err := testcluster.Network.Dial(ctx, network, address)
			return slowConn{conn, uplink}, err
		},
	}, time.Minute)
	defer client.Close()
	records, _, err := change{Files: files{"g": noise(seed, 1_000_000)}}.Build()
	check(t, err)
	id := testrepo.Must(client.BeginWith(t.Context(), opening)).ID
	began := time.Now()
	check(t, client.UploadInAnyOrder(t.Context(), id, records))
	return time.Since(began)
}

func TestLanesCostAnUplinkThatIsKnownToBeSlowNoTime(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		measured := control.Opening{Uplink: 125_000}
		if near, far := timeSlowUpload(t, c, 1, 0, measured), timeSlowUpload(t, c, 2, roundTrip, measured); far > near+time.Second {
			t.Errorf("the upload took %v with lanes, and %v without", far, near)
		}
	})
}

// A publisher's first upload has no measure to go by.
func TestKnownLanesCostASlowUplinkNoTime(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		c.Publish(files{"f": "one"})
		var fault error
		if near, far := timeSlowUpload(t, c, 1, 0, control.Opening{}), timeSlowUpload(t, c, 2, roundTrip, control.Opening{}); far > near+time.Second {
			fault = fmt.Errorf("the upload took %v with lanes, and %v without", far, near)
		}
		testbug.Known(t, "far-publisher-on-a-slow-uplink-loses-time", fault)
	})
}
