package main

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestStatusDoesNotTakeNoOfferForVersionZero(t *testing.T) {
	waiting := admin.Status{Status: wire.Status{Repository: "demo", Name: "a:7000", NewestKnown: 7, Retained: 2}}
	if text := describeStatus(shownStatus{Status: waiting}, false); !strings.HasPrefix(text, "demo has version 7, but a:7000 can't offer any now") {
		t.Error(text)
	}
}

func TestStatusGivesTheAgeOfEachScrub(t *testing.T) {
	now := time.Now()
	members := []wire.Member{{Address: "a:1", ScrubbedAt: now.Add(-time.Hour)}, {Address: "b:1"}, {Address: "c:1", ScrubbedAt: now.Add(time.Minute)}}
	if got, want := describeScrubs(members, now), "last full scrub: a:1 1h0m0s ago, b:1 not known, c:1 0s ago"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
