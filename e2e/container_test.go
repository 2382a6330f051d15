package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testport"
)

// No engine is needed: the mirror runs with nothing but the environment that the Containerfile and the Compose example give it.
func TestAMirrorRunsFromTheComposeExamplesEnvironment(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.sh("echo 1 >tree/f; slipway publish tree; slipway grant mirror boxed -o boxed.key; mkdir empty")
	addr := testport.Addr(t, "127.0.0.2")
	here := strings.NewReplacer("/data/", s.dir+"/volume/", "mirror.example.org:8080", addr, ":8080", addr)

	image := regexp.MustCompile(`SLIPWAY_\w+=\S+`).FindAllString(string(must(os.ReadFile("../packaging/Containerfile"))), -1)
	variables := here.Replace(strings.Join(image, " "))
	for _, match := range regexp.MustCompile(`(?m)^ +(SLIPWAY_\w+): "?([^"\n]*)"?$`).FindAllStringSubmatch(string(must(os.ReadFile("../packaging/compose.yaml"))), -1) {
		variables += fmt.Sprintf(" %s='%s'", match[1], here.Replace(match[2]))
	}
	box := fmt.Sprintf(`env -i -C empty %s REPO_TOML="$(cat $SLIPWAY_REPO)" MIRROR_KEY="$(cat boxed.key)" SLIPWAY_UNPINNED=/a=/,/b=/ %s/slipway`, variables, binDir)
	s.sh("%s health || test $? = 6", box)
	for range 2 { // and again as a new container, which has no mark
		stop := s.serve("%s mirror --sponsor 'A flag goes first'", strings.Replace(box, " REPO_TOML", " SLIPWAY_MARK_DIR=$(mktemp -d -p $W) REPO_TOML", 1))
		s.awaitOutput("healthy", "%s health", box)
		s.awaitOutput(addr, "curl -s %s/mirrors", s.origin.Nodes[0].URL)
		s.sh(`curl -fs http://%s/status | grep '"monthly_limit":2000000000000'; curl -fs http://%[1]s/a/f http://%[1]s/b/f`, addr)
		s.awaitOutput("NO", "slipway status --state current | grep 'A flag goes first *mirrors@example.org'")
		stop()
	}
	s.sh(`test -z "$(ls -A empty)"; ! grep -r PRIVATE volume`)
}
