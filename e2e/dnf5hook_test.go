package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"strings"
	"testing"
	"time"
)

// These tests play dnf 5's side of libdnf5-actions(8), and so run where that isn't installed.

type dnfOptions map[string]string

// runDnf5Action runs the source's action with some options changed, and returns the options that it leaves.
// What it said is in the file "notices".
func (s *site) runDnf5Action(changed dnfOptions) dnfOptions {
	options := dnfOptions{"harborline.enabled": "1", "cacheonly": "none", "cachedir": s.dir + "/cache", "system_cachedir": s.dir + "/cache"}
	for line := range strings.Lines(s.sh("grep = root/etc/yum.repos.d/slipway-harborline.repo")) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		options["harborline."+name] = value
	}
	maps.Copy(options, changed)

	cmd := s.command(s.t.Context(), "exec $W/root/etc/slipway/dnf/harborline/action")
	var notices strings.Builder
	defer func() { s.write("notices", notices.String()) }()
	cmd.Stderr = io.MultiWriter(s.t.Output(), &notices)
	requests, replies := json.NewDecoder(must(cmd.StdoutPipe())), json.NewEncoder(must(cmd.StdinPipe()))
	must(cmd, cmd.Start())
	for requests.More() {
		var request struct {
			Op, Domain string
			Args       struct{ Key, Name, Value string }
		}
		must(0, requests.Decode(&request))
		result := map[string]any{}
		if request.Domain == "vars" && !strings.HasSuffix(request.Args.Name, "_scheme") {
			options["metalink's file"] = request.Args.Value
		}
		if request.Domain == "conf" {
			if request.Op == "set" {
				options[request.Args.Key] = request.Args.Value
			}
			result["keys_val"] = []dnfOptions{{"key": request.Args.Key, "value": options[request.Args.Key]}}
		}
		must(0, replies.Encode(map[string]any{"op": "reply", "status": "OK", "return": result}))
	}
	return must(options, cmd.Wait())
}

// cacheFolder is where dnf keeps the source's index.
func (o dnfOptions) cacheFolder() string {
	sum := sha256.Sum256([]byte(o["harborline.metalink"]))
	return fmt.Sprintf("%s/harborline-%x", o["cachedir"], sum[:8])
}

// cacheIndex does as a command that loads the repository.
func (s *site) cacheIndex(o dnfOptions) {
	s.sh("install -Dt %s/repodata tree/repo/repodata/*; cp %s %[1]s/metalink.xml", o.cacheFolder(), o["metalink's file"])
}

func (s *site) publishRepomd(text string) {
	s.write("tree/repo/repodata/repomd.xml", text)
	s.publish()
}

func TestDnf5GetsTheVersionOfItsCachedIndex(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.publishRepomd("1")
	s.setup("dnf harborline --path repo --unsigned")
	s.cacheIndex(s.runDnf5Action(nil))
	s.publishRepomd("2")
	for _, c := range []struct {
		options dnfOptions
		want    string
	}{
		{nil, "/v/2/repo/"}, // as for a command that then fetches no index
		{dnfOptions{"cacheonly": "metadata"}, "/v/1/repo/"},
		{dnfOptions{"cacheonly": "metadata", "cachedir": s.dir + "/users-cache"}, "/v/1/repo/"},
	} {
		if got := s.sh("cat %s", s.runDnf5Action(c.options)["metalink's file"]); !strings.Contains(got, c.want) {
			t.Errorf("with %v the Metalink is %s", c.options, got)
		}
	}
	s.sh("grep /v/1/repo/ %s/metalink.xml", s.runDnf5Action(dnfOptions{"cacheonly": "all"}).cacheFolder())
}

func TestDnf5ChecksItsIndexWhateverTheMachinesExpiry(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.publishRepomd("1")
	s.setup("dnf harborline --path repo --unsigned")
	const expiry = "harborline.metadata_expire"
	if got := s.runDnf5Action(dnfOptions{expiry: "604800"})[expiry]; got != "0" {
		t.Errorf("an index lasts %s seconds", got)
	}
}

// The test's name is short because gpg's sockets are in its folder.
func TestDnf5HasTheKey(t *testing.T) {
	need(t, "gpg", "gpg-agent")
	s := newLoneSite(t, time.Hour)
	s.newKeys("ours", "other")
	s.publishRepomd("1")
	s.sh("gpg -u ours@ -a --detach-sign tree/repo/repodata/repomd.xml")
	s.publish()
	for _, key := range []string{"ours", "other"} {
		s.setup("dnf harborline --path repo --signing-key %s.gpg", key)
		keyring := s.runDnf5Action(nil).cacheFolder() + "/pubring"
		out, err := s.try("gpg --homedir %s --no-autostart --verify tree/repo/repodata/repomd.xml.asc", keyring)
		if (err == nil) != (key == "ours") {
			t.Errorf("with the key %q: %v\n%s", key, err, out)
		}
		if got := s.sh("cat %s/*.pub | gpg --show-keys | grep -o '[a-z]*@'", keyring); got != key+"@" {
			t.Errorf("a librepo that is built with rpm would have the keys %q", got)
		}
	}
}

func TestDnf5IsToldItsOwnCommandForAnExpiredIndex(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, shortRetention)
	s.publishRepomd("1")
	s.setup("dnf harborline --path repo --unsigned")
	s.cacheIndex(s.runDnf5Action(nil))
	s.publishRepomd("2")
	s.awaitExpiry("1")
	s.runDnf5Action(dnfOptions{"cacheonly": "metadata"})
	s.sh("grep 'run: dnf makecache' notices")
}
