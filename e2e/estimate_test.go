package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestADryRunSaysWhatMirrorsWouldFetch(t *testing.T) {
	need(t, "tar")
	s := newLoneSite(t, time.Hour)
	wantBetween := func(least, most uint64, command string) {
		t.Helper()
		var outcome struct {
			FetchBytes *uint64 `json:"fetch_bytes"`
		}
		out := s.sh("slipway %s --dry-run --json > out; tail -n 1 out", command)
		if json.Unmarshal([]byte(out), &outcome) != nil || outcome.FetchBytes == nil || *outcome.FetchBytes < least || *outcome.FetchBytes > most {
			t.Errorf("%s gave %s; want %d to %d bytes", command, out, least, most)
		}
	}
	const size, slack = 6_000_000, 100_000
	s.sh("head -c %d /dev/urandom > tree/a; cp tree/a tree/twin; yes | head -c %[1]d > tree/text", size)
	wantBetween(size, size+slack, "publish tree")
	if out := s.sh("slipway publish tree --dry-run"); !strings.Contains(out, "each mirror would fetch up to 6.0 MB") {
		t.Errorf("it said:\n%s", out)
	}
	s.sh("slipway publish tree; echo more >> tree/a")
	wantBetween(1, size/4, "publish tree")
	s.sh("slipway publish tree; tar -cf same.tar -C tree twin")
	for _, free := range []string{"publish tree", "publish --tar same.tar --prefix other", "cp a b", "revert 2"} {
		wantBetween(0, 0, free)
	}

	// The origin has what is staged, but mirrors don't.
	s.sh("mkdir next; head -c %d /dev/urandom > next/iso; slipway publish next --prefix next --base 2 --stage s", size)
	s.sh("cp -r next same")
	wantBetween(size, size+slack, "publish same --prefix next --base 2 --allow-staged iso")
	wantBetween(size, size+slack, "publish --from-stage s")
	s.sh("slipway stage spread s")
	wantBetween(0, 0, "publish --from-stage s")
}
