package origin_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

func TestARevokedKeysOpenCallsHoldUpNoNewKeyOfThatName(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		leaked := c.Client(c.Grant(credential.Publisher, "builder"))
		var calls []*openPublish
		for range 8 {
			call, changes := startPublish(t, leaked, files{"f": "f"})
			call.send(changes[0])
			calls = append(calls, call)
		}
		check(t, c.Admin.Revoke(t.Context(), "builder"))
		successor := c.Client(c.Grant(credential.Publisher, "builder"))
		began := time.Now()
		_, err := change{Files: files{"g": "g"}}.Send(t.Context(), successor)
		check(t, err)
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("the publish took %v", waited)
		}
		for _, call := range calls {
			wantError(t, call.finish(), control.ErrDenied)
		}
	})
}

// An open upload keeps its lease, and with that all that has expired since it began.
func TestARevokedKeysUploadIsEndedThoughItKeepsArriving(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		key := c.Grant(credential.Publisher, "builder")
		transport := &http.Transport{TLSClientConfig: clientTLS(t, c, key), DialContext: testcluster.Network.Dial, DisableKeepAlives: true}
		url := "https://" + config.ControlAddr(c.Nodes[0].Address) + "/v1/upload?id=" + begin(t, c.Client(key))
		records, _, err := change{Files: files{"f": noise(1, 5000)}}.Build()
		check(t, err)
		body, sender := io.Pipe()
		defer sender.Close()
		go func() {
			defer sender.Close()
			for _, b := range records[0].Append(nil) {
				if _, err := sender.Write([]byte{b}); err != nil {
					return
				}
				time.Sleep(time.Second)
			}
		}()
		time.AfterFunc(time.Minute, func() { _ = c.Admin.Revoke(t.Context(), "builder") })
		began := time.Now()
		response, err := (&http.Client{Transport: transport}).Post(url, "", body)
		check(t, err)
		defer response.Body.Close()
		if took := time.Since(began); response.StatusCode != http.StatusForbidden || took > 3*time.Minute {
			t.Errorf("it ended with %s after %v", response.Status, took)
		}
	})
}
