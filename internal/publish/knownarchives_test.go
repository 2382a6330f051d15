package publish

import (
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownASecretFarIntoAnArchivesMemberIsRefused(t *testing.T) {
	t.Parallel()
	var fault error
	if search(makeDeb("control", compress(t, "gzip", testrepo.Binary(1, 1<<20)+repeatedKey(t)))) == nil {
		fault = errors.New("it would be published")
	}
	testbug.Known(t, "key-in-a-larger-archive-is-published", fault)
}
