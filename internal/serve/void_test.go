package serve

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestAVersionThatARecoveryGaveUpIsNotServed(t *testing.T) {
	s := newSite(t, withAliases("/debian=/"))
	good := s.publish(files{"a": "good"})
	s.publish(files{"a": "evil", "bad.deb": "backdoor"})
	s.wantBody(s.do("/debian/a"), 200, "evil") // which begins a visit

	s.signer = newSigner()
	check(s.board.PostKeyList(must(s.root.SignKeyList(s.board.Chain().Latest().Recover(s.signer.Public(), good.Version)))))
	for path, status := range map[string]int{"/v/2/bad.deb": 410, "/debian/bad.deb": 503, "/latest": 503, "/v/1/a": 200} {
		s.want(s.fresh(path), status) // though it has nothing newer yet
	}
	s.head = good
	s.head.Version = trust.EpochSize
	s.publish(files{"b": "new"})

	s.want(s.do("/debian/bad.deb"), 404)
	s.want(s.fresh("/debian/bad.deb"), 404)
	s.want(s.do("/v/2/bad.deb"), 410)
	s.want(s.do("/roots/2"), 410)
	s.wantBody(s.do("/v/1/a"), 200, "good")
	s.want(s.fresh("/debian/a", "Range: bytes=2-"), 412)
}

// A client may have any file from a version that the recovery lost, and keeps it unless the server's is newer.
func recoveredSite(t *testing.T) (_ *site, stamp int64) {
	s := newSite(t, withAliases("/debian=apt"))
	kept := s.publish(files{"a": "kept", "apt/InRelease": "kept"})
	s.signer = newSigner()
	check(s.board.PostKeyList(must(s.root.SignKeyList(s.board.Chain().Latest().Recover(s.signer.Public(), kept.Version)))))
	s.head.Version = trust.EpochSize
	recovered := s.publish(files{"b": "new"})
	draft := (*checkpoint.Checkpoint)(nil).Next()
	draft.Add(checkpoint.Contents{
		Versions:   []checkpoint.Version{{Number: recovered.Version, Root: recovered.ID()}},
		Recoveries: []checkpoint.Recovery{{Epoch: 1, Stamp: recovered.Stamp}},
	})
	check(s.board.AdoptCheckpoint(must(draft.Sign(s.board.Chain(), s.signer))))
	return s, recovered.Stamp
}

func TestKnownAptThatHoldsALostReleaseCanUpdate(t *testing.T) {
	s, _ := recoveredSite(t)
	var fault error
	if got := s.fresh("/debian/InRelease", "If-Modified-Since: "+date(2)); got.code != http.StatusOK {
		fault = fmt.Errorf("it gets %d", got.code)
	}
	testbug.Known(t, "plain-apt-keeps-a-lost-release", fault)
}

// Such an apt sends no If-Modified-Since, just as one with no lists. This suite has no Release.gpg, to which it could be sent on.
func TestKnownAptWithoutTheKeyIsToldOfALostRelease(t *testing.T) {
	s, _ := recoveredSite(t)
	var fault error
	if got := s.fresh("/debian/InRelease", "User-Agent: Debian APT-HTTP/1.3 (2.6.1)"); got.code == http.StatusOK {
		fault = fmt.Errorf("it gets %d, and keeps the lost one for its later date", got.code)
	}
	testbug.Known(t, "trusting-apt-keeps-a-lost-index", fault)
}

func TestNoFileIsOlderThanTheRecoveryBeforeIt(t *testing.T) {
	s, stamp := recoveredSite(t)
	at := time.Unix(stamp, 0).UTC().Format(http.TimeFormat)
	s.wantBody(s.do("/v/1000000001/a", "If-Modified-Since: "+date(2)), 200, "kept", "Last-Modified: "+at)
	s.want(s.do("/v/1000000001/a", "If-Modified-Since: "+at), 304)
	s.wantBody(s.do("/v/1000000001/a", "Range: bytes=2-", "If-Range: "+at), 206, "pt")
	s.want(s.do("/v/1/a"), 200, "Last-Modified: "+date(1))

	// apt would keep a lost version's Release, and report success.
	for since, status := range map[string]int{date(1): 200, date(2): 409, at: 304} {
		s.want(s.fresh("/debian/InRelease", "If-Modified-Since: "+since), status)
	}
}
