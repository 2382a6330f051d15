package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestSlowClocksCannotDateARecoveryBeforeItsVersions(t *testing.T) {
	d := newDisaster(t)
	d.loseDisk()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.mirror})
	proxy.ModifyResponse = func(r *http.Response) error {
		r.Header.Set("Date", time.Date(1990, time.June, 1, 0, 0, 0, 0, time.UTC).Format(http.TimeFormat))
		return nil
	}
	var flags string
	for range 2 {
		server := httptest.NewServer(proxy)
		defer server.Close()
		flags += " --mirror " + server.URL
	}
	d.recover(true, "this machine's clock", flags)
	d.wantServed("1", "1000000001/index")
	if record := d.sh("slipway log --all"); !strings.Contains(record, "recover") || strings.Contains(record, "1990-") {
		t.Errorf("the record is:\n%s", record)
	}
}
