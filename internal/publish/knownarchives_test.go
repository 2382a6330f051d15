package publish

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestKnownASecretFarIntoAPackageIsRefused(t *testing.T) {
	t.Parallel()
	var fault error
	deb := makeDeb("2.0\n", "md5sums: usr/bin/a\n", compress(t, "xz", testrepo.Binary(1, 1<<20)+repeatedKey(t)))
	if _, err := buildPublic("a_1_all.deb", strings.NewReader(deb), manifest.Discard); err == nil {
		fault = errors.New("it would be published")
	}
	testbug.Known(t, "key-in-a-larger-archive-is-published", fault)
}
