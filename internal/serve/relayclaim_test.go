package serve

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/uplink"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownOnlyAMirrorGoesAheadOfReaders(t *testing.T) {
	objects := route{path: wire.PathObjects, class: uplink.Reading}
	var fault error
	if objects.classFor(httptest.NewRequest(http.MethodPost, wire.PathObjects+"?"+wire.QueryRelay, nil)) != uplink.Reading {
		fault = errors.New("an anonymous request is taken for a mirror's")
	}
	testbug.Known(t, "113-anyone-can-ask-as-a-mirror", fault)
}
