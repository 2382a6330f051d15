package main

import (
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/admin"
	"github.com/harborline/slipway/internal/wire"
)

func TestStatusDoesNotTakeNoOfferForVersionZero(t *testing.T) {
	waiting := admin.Status{Status: wire.Status{Repository: "demo", Name: "a:7000", NewestKnown: 7, Retained: 2}}
	if text := describeStatus(waiting); !strings.HasPrefix(text, "demo has version 7, but a:7000 can't offer any now") {
		t.Error(text)
	}
}
