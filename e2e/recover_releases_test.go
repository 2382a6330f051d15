package e2e

import (
	"path/filepath"
	"strings"
	"testing"
)

// Before 0.6.0, these folders have roots and no checkpoint.
func TestRecoverWhatEarlierReleasesStored(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0", "0.9.0"} {
		for _, from := range []string{"origin", "mirror"} {
			t.Run(release+" "+from, func(t *testing.T) {
				need(t, "tar", "curl")
				a := newArchive(t)
				a.sh("tar --no-same-owner -xzf %s", must(filepath.Abs("testdata/releases/"+release+".tar.gz")))
				a.pointAtOrigin()
				flags := "--without silent-mirrors" // the log has the key of one, which is stopped
				if from == "mirror" {
					a.sh("rm -r origin; rm -f admin.key.* root.key.*")
					a.serve("slipway mirror --config mirror.toml --repo here.toml --listen %s", a.mirrorAddr)
					a.awaitOutput("line", "curl -fs http://%s/v/3/index", a.mirrorAddr)
					flags = "--mirror http://" + a.mirrorAddr
					if release >= "0.8.0" {
						flags += " --without two" // a second mirror, which is gone
					}
				}
				said := a.sh("slipway recover --watch 0 --config origin-0.toml --data origin --repo repo.toml %s", flags)
				keepsIDs := from == "origin" || release >= "0.5.0"
				if strings.Contains(said, "Don't run their jobs again") && from == "origin" || !keepsIDs && !strings.Contains(said, "Don't run their jobs again") {
					t.Errorf("it said:\n%s", said)
				}

				a.startOrigin()
				a.awaitLatest(a.originAddr, 1000000001)
				a.wantVersions(a.originAddr)
				if release != "0.3.0" {
					a.want("451", "curl -s -o /dev/null -w '%%{http_code}' http://%s/v/4/side/bad", a.originAddr)
				}
				if from == "origin" {
					a.sh("slipway grant resume builder --key admin.key")
				} else {
					a.sh("rm builder.key; slipway grant publisher builder -o builder.key --key admin.key")
				}
				a.pointAtOrigin()
				if keepsIDs {
					a.want("3", publishNamed+" --state another")
				}
			})
		}
	}
}
