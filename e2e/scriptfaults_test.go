package e2e

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

// These tests run the manual's scripts as printed, from a file, so that they have only the shell options that they set.

// textOf returns the first group of a pattern's first match in a page of the manual.
func textOf(page, pattern string) string {
	return string(regexp.MustCompile(pattern).FindSubmatch(must(os.ReadFile("../docs/" + page)))[1])
}

// intercept has a script run before each call of a program, with the program in $real and the call's number in $n.
// It returns what to put before a command for that to happen.
func (s *site) intercept(program, script string) string {
	s.sh("rm -rf intercepted")
	s.write("intercepted/"+program, fmt.Sprintf("#!/bin/sh\nreal=%s; echo >>$W/intercepted/calls; n=$(wc -l <$W/intercepted/calls)\n%s\nexec $real \"$@\"\n", s.sh("command -v %s", program), script))
	s.sh("chmod +x intercepted/*")
	return "PATH=$W/intercepted:$PATH "
}

// failEachCall calls round with each call of a program failing in turn, first with no effect and then after it.
// The last round has no failure left. failed reports whether the round's has happened.
func (s *site) failEachCall(program string, round func(with string, failed func() bool)) {
	failed := func() bool { _, err := os.Stat(s.dir + "/intercepted/failed"); return err == nil }
	for n := 1; ; n++ {
		for _, failure := range []string{"exit 6", `$real "$@" >/dev/null; exit 8`} {
			round(s.intercept(program, fmt.Sprintf("if [ $n = %d ]; then touch $W/intercepted/failed; %s; fi", n, failure)), failed)
			if !failed() {
				return
			}
		}
	}
}

// runPastFailure runs a script, which must fail just if one of its commands did, and then runs it again.
func (s *site) runPastFailure(script, with string, failed func() bool) {
	s.t.Helper()
	out, err := s.try("%s", with+script)
	if (err != nil) != failed() {
		s.t.Fatalf("%s gave %v:\n%s\nunder this:\n%s", script, err, out, s.sh("grep -h '^if' intercepted/*"))
	}
	if failed() {
		s.sh("%s", script)
	}
}

func TestThePromotionScriptStopsAtEachFailure(t *testing.T) {
	need(t, "apt-ftparchive")
	s := newLoneSite(t, time.Hour)
	s.write("add", `mkdir -p tree/$1/pool; cd tree/$1; rm -f Release; echo $2 >pool/$2.deb
printf 'Package: p%s\nFilename: pool/%s.deb\nSize: %s\nSHA256: %.64s\n\n' $2 $2 $(wc -c <pool/$2.deb) "$(sha256sum <pool/$2.deb)" >>Packages`)
	s.sh("sh add stable 0; slipway publish tree")
	count := 0
	for _, program := range []string{"slipway", "apt-ftparchive"} {
		s.failEachCall(program, func(with string, failed func() bool) {
			count++
			s.sh("slipway checkout tree; sh add testing %d; slipway publish tree", count)
			s.write("promote", strings.ReplaceAll(blocksOf("promotion.md")[0], "stable-1.1", fmt.Sprint("stable-", count)))
			s.runPastFailure("sh promote", with, failed)
			s.sh("rm -rf got; slipway get --version stable-%d -o got; slipway check-indexes got", count)
			s.want(fmt.Sprint(count+1), "grep -c ^Package: got/stable/Packages")
		})
	}
	s.sh("%s sh promote", s.intercept("apt-ftparchive", "echo Label: another second")) // a rerun makes no second version to tag
}

func TestTheLineForATarKeepsAnotherBuildersPackage(t *testing.T) {
	need(t, "tar")
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir tree/pool other; touch tree/pool/curl_1.deb tree/index; slipway publish tree --prefix stable")
	loop := textOf("publishing.md", `(?s)(mkdir -p out/pool.*?\ndone\n)`)
	s.write("other/loop", strings.ReplaceAll(loop, "zlib", "xz"))
	s.write("loop", regexp.MustCompile(`slipway publish out .* && break`).ReplaceAllLiteralString(loop, textOf("publishing.md", `(tar -C .*)`)+" && break"))
	s.sh("%s sh loop", s.intercept("tar", "[ $n != 1 ] || (cd other; SLIPWAY_STATE=state sh loop)"))
	s.want("pool/curl_1.deb\npool/xz_1.deb\npool/zlib_1.deb", "slipway cat --version 3 stable/index")
}

func TestTheWatchExampleAnnouncesNothingWithoutItsChanges(t *testing.T) {
	need(t, "timeout")
	s := newLoneSite(t, time.Hour)
	s.sh("touch tree/a; slipway publish tree; touch tree/b; slipway publish tree")
	s.write("announce", "#!/bin/sh\ncat >told; exit 1")
	example := textOf("pipelines.md", `\$ (slipway watch --exec .*)`)
	if !strings.Contains(s.sh("chmod +x announce; slipway watch --help"), example) {
		t.Error("--help has another example")
	}
	s.wantExit(1, "--after 1", s.intercept("slipway", "[ $1 != diff ] || exit 6")+example+" --reached 0 --after 1")
	s.sh("test ! -e told")
	s.wantExit(1, "--after 1", example+" --reached 0 --after 1")
	s.want("A b", "cat told")
}

func TestTheRsyncPagesAdviceLetsRunsGoOn(t *testing.T) {
	need(t, "rsync", "flock", "reprepro", "dpkg-source")
	s := newLoneSite(t, time.Hour)
	s.sh("%s\nmv tree master", runReprepro)
	s.write("follow", blocksOf("following-rsync.md")[0])
	s.env = append(s.env, "MASTER="+s.dir+"/master/")
	s.want("1\n2", "sh follow; touch master/first; sh follow")

	s.wantExit(2, "44", "mkdir -m 750 master/44; echo secret >master/44/disc.iso; touch master/fix; sh follow")
	s.sh("sed -i 's#{ rsync #&%s #' follow", textOf("following-rsync.md", "`(--exclude /44.*?)`"))
	s.want("3\ndebian\nfirst\nfix", "sh follow; slipway ls --version 3")

	s.sh("slipway takedown debian/pool/main/t/two/two_1_all.deb --reason order")
	s.want("4", "touch master/next; sh follow")
	s.want("5", `sed -i 's/{ rsync /&--exclude two_1_all.deb /; s/check-indexes/& --skip two_1_all.deb/' follow; sh follow; find tree -name 'two_*'`)
}
