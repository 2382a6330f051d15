package publish

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestARevertRestoresNoIndexWithoutItsPackage(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("README=", "NEWS=", "index=pkg-1", "pkg-1=")
	u.mustTar("index=pkg-2", "pkg-2=")
	_, err := u.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"pkg-1"} })
	check(t, err)
	if _, err := u.revert(2); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("got %v, though the index names pkg-1, which is gone", err)
	}
}

func TestKnownASecretInAnotherEncodingIsRefused(t *testing.T) {
	t.Parallel()
	secret, _, err := trust.GenerateKey("example-root")
	check(t, err)
	var fault error
	encoded := hex.EncodeToString([]byte(secret))
	if _, err := buildPublic("secret.yaml", strings.NewReader(encoded), manifest.Discard); err == nil {
		fault = errors.New("it would be published")
	}
	testbug.Known(t, "069-secret-guard-holes", fault)
}
