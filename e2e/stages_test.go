package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// blocksOf returns a manual page's blocks of commands.
func blocksOf(page string) (blocks []string) {
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../docs/"+page))), -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// want checks what a script prints to standard output.
func (s *site) want(output, script string) {
	s.t.Helper()
	if got, err := s.try("{ %s\n} 2>stderr", script); got != output || err != nil {
		s.t.Fatalf("%s printed %q, not %q: %v\n%s", script, got, output, err, s.sh("cat stderr"))
	}
}

func (s *site) wantExit(code int, words, script string) {
	s.t.Helper()
	out, err := s.try("%s", script)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != code || !strings.Contains(out, words) {
		s.t.Fatalf("%s gave %v, not %d with %q:\n%s", script, err, code, words, out)
	}
}

func TestTheBuildFarmPageWorksAsWritten(t *testing.T) {
	need(t, "reprepro", "gpg", "gpgconf", "apt-get", "dpkg-deb")
	page, s := blocksOf("build-farm.md"), newSite(t, time.Hour)
	keys, configure, builder, indexer := page[0], page[1], page[2], page[3]
	home := must(os.MkdirTemp("", "gpg")) // a socket's path must be short
	s.env = append(s.env, "GNUPGHOME="+home)
	defer s.sh("gpgconf --kill all; rm -rf $GNUPGHOME")
	s.sh("gpg --batch --passphrase '' --quick-generate-key index ed25519; gpg --export >index.gpg")
	s.write("tree/README", "text")
	s.publish()
	s.sh("%s\n%s", keys, configure)

	build := func(name string) string {
		s.write(name+"/src/DEBIAN/control", "Package: "+name+"\nVersion: 1\nArchitecture: all\nSection: misc\nPriority: optional\nMaintainer: none\nDescription: demo\n")
		s.write(name+"/src/"+name, name)
		s.write(name+"/job", builder)
		s.sh("cd %s; ln -s ../builder.key .; mkdir -p out/main/p/%[1]s; dpkg-deb --root-owner-group -b src out/main/p/%[1]s", name)
		return fmt.Sprintf("(cd %s; BUILD_ID=%[1]s SLIPWAY_STATE=state sh job)", name)
	}
	s.want("1\n2\n3", fmt.Sprintf("{ %s & %s & %s & wait; } | sort", build("p1"), build("p2"), build("p3")))
	s.wantExit(4, "debian", "slipway ls debian")

	// The fourth builder adds between the indexer's reading and its landing.
	s.write("bin/reprepro", "#!/bin/sh\n"+build("p4")+" >&2\nexec "+must(exec.LookPath("reprepro"))+` "$@"`)
	s.sh("chmod +x bin/reprepro; PATH=$W/bin:$PATH\n%s", indexer)
	s.want("p1\np2\np3", "slipway ls --version 2 debian/pool/main/p")
	s.want("p4", "slipway ls --stage incoming debian/pool/main/p")
	s.sh("%s", indexer)
	s.wantExit(4, "no stage", indexer)
	s.want("4", "cd p4; BUILD_ID=p4 SLIPWAY_STATE=other sh job; slipway stage")

	s.sh("slipway status --wait 3")
	s.confineApt()
	s.setup("apt farm --path debian --suite stable --component main --signing-key index.gpg --offline")
	s.sh("apt-get update --error-on=any; apt-get install -y p1 p2 p3 p4")
	s.want("p1p2p3p4", "cat root/p?")

	// A fix goes past a waiting package.
	waiting, fix := build("p5"), build("p6")
	s.sh("sed -i s/incoming/urgent/ p6/job; %s; %s; set -- urgent\n%s", waiting, fix, indexer)
	const indexed = "slipway cat --version $(slipway pin --origin) debian/dists/stable/main/binary-amd64/Packages | sed -n 's/^Package: //p'"
	s.want("p1\np2\np3\np4\np6", indexed)

	// An indexer with a new database drops none of them.
	s.sh("rm -r index\n%s", configure)
	s.sh("%s", indexer)
	s.want("p1\np2\np3\np4\np5\np6", indexed)
}

func TestTheReleaseDayPageWorksAsWritten(t *testing.T) {
	m := managers["dnf"]
	s, page := m.site(t, time.Hour), blocksOf("release-day.md")
	stage, inspect, respin, spread, release := page[0], page[1], page[2], page[3], page[4]
	s.sh("ln -s releases/43 tree/repo")
	s.publish()
	build := func(release int) {
		s.sh("rm -rf 43 tree content; mkdir -p tree/repo content")
		must(s, os.WriteFile(s.dir+"/content/payload", []byte(payload(release)), 0o644))
		buildRPMs(s, release)
		s.sh("rm -r tree/repo/repodata; mv tree/repo 43")
	}
	wantByHash := func(status string, servers ...string) {
		t.Helper()
		for _, server := range servers {
			s.want(status, "curl -so /dev/null -w '%{http_code}' "+server+"/objects/$(sha256sum <43/repodata/repomd.xml | cut -c-64)")
		}
	}

	build(1)
	s.sh("%s\n%s", stage, inspect)
	build(2)
	s.sh("rm -r check\n%s\n%s", respin, inspect)
	wantByHash("404", append(s.origin.Repo.OriginURLs(), s.mirrors...)...)
	if out := s.sh("%s", spread); !strings.Contains(out, "embargo") || !strings.Contains(out, "on 2 of 2 mirrors") {
		t.Errorf("spreading said:\n%s", out)
	}
	wantByHash("200", s.mirrors...)
	s.sh("curl -fs %s/ | grep -q 'Stage f43'", s.origin.Repo.OriginURLs()[0])
	s.want("2", "mkdir fix; echo fix >fix/fix; slipway publish fix")
	s.wantExit(4, "releases", "slipway ls releases")

	s.sh("%s", release)
	s.want("3", "slipway publish --from-stage f43 --id release-43; slipway stage")
	s.sh("%s", m.update)
	m.wantInstall(s, 2)

	s.sh("slipway checkout 43; cp 43/noarch/demo-2-1.noarch.rpm 43/fix-1-1.noarch.rpm; createrepo_c 43")
	s.want("4", "SLIPWAY_PRUNE= "+textOf("release-day.md", "publish fixes .* with `(.*?)`"))
}

// wantStageToRemain runs a publish that waits in vain for mirrors.
func (s *site) wantStageToRemain(publish string) {
	s.t.Helper()
	if out, _ := s.tryUntilAnswered("%s --timeout 3s || echo $?", publish); !strings.Contains(out, "remains") || !strings.HasSuffix(out, "\n6") {
		s.t.Fatalf("%s said:\n%s", publish, out)
	}
}

func TestWhenSpreadWaitsForTheMirrorsAndCanBeRunAgain(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.want("1", "echo one >tree/one; slipway publish tree")
	s.sh("head -c 3000000 /dev/urandom >tree/big; echo two >tree/one")
	s.wantStageToRemain("slipway publish tree --when-spread 0.9")
	s.want("2", "mkdir fix; echo fix >fix/fix; slipway publish fix")

	s.addMirror("mirror", "127.0.0.2")
	s.want("3", "slipway publish tree --when-spread 0.9 --id big --timeout 3m; slipway stage")
	s.want("3", "slipway publish tree --when-spread 0.9 --id big; slipway stage")
	s.want("3", "slipway publish tree --when-spread 0.9; slipway stage; slipway cat big | cmp - tree/big")
	s.want("4", "echo three >tree/one; slipway publish tree") // so its record has the change
}

func TestStagesHaveConflictsGrantsAndIDs(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("mkdir a b c; echo a >a/f; echo b >b/f; echo c >c/g; head -c 900000 /dev/urandom >a/big; echo old >tree/old; echo x >tree/x; echo y >tree/y; slipway publish tree")
	s.sh("slipway grant publisher a --prefix a -o a.key; slipway grant publisher b --prefix b -o b.key")
	s.want("1\n2", "slipway publish a --prefix a --stage s --key a.key --id job; slipway publish b --prefix b --stage s --key b.key")

	s.wantExit(3, "a/f", "tar -cC b . | slipway publish --tar - --prefix a --stage s")
	s.wantExit(1, "may not change", "tar -cC c . | slipway publish --tar - --prefix b --stage s --key a.key")
	s.wantExit(2, "new id", "tar -cC c . | slipway publish --tar - --prefix a --stage s --key a.key --id job")
	s.wantExit(2, "stage s@1", "slipway publish a --prefix a --key a.key --id job")
	s.wantExit(2, "stage's name", "slipway publish a --stage ../s")
	s.wantExit(2, "is empty", "slipway publish a --stage ''")
	s.wantExit(2, "not a revision", "slipway publish --from-stage s@")
	s.wantExit(4, "no revision 3", "slipway publish --from-stage s@3")

	s.want("A a\nA a/big\nA a/f", "slipway stage show s --key a.key")
	s.want("a\na", "slipway ls --stage s@1; slipway cat a/f --stage s --key a.key; slipway cat a/big --stage s | cmp - a/big")
	s.wantExit(4, "b", "slipway cat b/f --stage s --key a.key")
	s.wantExit(1, "must give a --prefix", "tar -cf c.tar -C c . && slipway publish --tar c.tar --stage s --key a.key --sync --base 1 --dry-run")
	for _, command := range []string{"stage spread s", "stage drop s", "publish --from-stage s"} {
		s.wantExit(1, "may not make", "slipway --key a.key "+command)
	}

	// A working copy still has its changes to publish after their stage is dropped, and an id is free again.
	s.want("1\nA new\nD old", "mv tree/old tree/new; slipway publish tree --stage w --id w; slipway stage show w")
	s.sh("slipway stage drop w")
	s.want("2", "slipway publish tree --stage w --id w")
	s.wantExit(3, "to stage w", "slipway publish tree")
	s.sh("slipway stage drop w; slipway publish --stage same --copy old=new --delete old --base 1")
	s.want("2\nnew\nx\ny", "slipway publish tree --allow-staged .; slipway ls")
	s.want("2", "slipway publish --from-stage same")

	s.sh("slipway revoke b")
	s.wantExit(1, "stage drop s --revoked", "slipway publish --from-stage s")
	s.sh("slipway stage drop s --revoked")
	s.wantExit(3, "read it again", "slipway publish --from-stage s@2")
	s.want("3\na\nnew\nx\ny", "slipway publish --from-stage s; slipway ls")
	s.want("4\nnew\nx\ny", "slipway revert 3; slipway ls")
	if record := s.sh("slipway log --all"); !regexp.MustCompile(`(?s)from stage s@3.*drop.*stage +s@1`).MatchString(record) {
		t.Errorf("the record is:\n%s", record)
	}
}

// newStagedDrill has a stage that is spreading, and one under embargo.
func newStagedDrill(t *testing.T) *drill {
	d := newDrill(t)
	d.sh("mkdir open secret; echo open >open/open; echo secret >secret/secret")
	d.sh("slipway publish open --stage open --id open; slipway publish secret --stage secret; slipway stage spread open")
	d.sh("slipway status --wait-stage open --fraction 0.6 --deadline 3m")
	return d
}

func TestStagesComeBackFromABackupStillUnderEmbargo(t *testing.T) {
	d := newStagedDrill(t)
	d.want("2", "slipway backup saved >&2; echo lost >secret/lost; slipway publish secret --stage secret")
	d.destroyOrigin()
	if said := d.recover("--backup saved"); !strings.Contains(said, "Stages kept: open@1, secret@1.") {
		t.Errorf("recover said:\n%s", said)
	}
	d.startOrigin(0)
	d.awaitStatus("404", d.origins[0]+"/objects/$(sha256sum <open/open | cut -c-64)")
	d.sh("slipway stage resume secret; slipway stage resume open; slipway stage spread open")
	d.awaitStatus("200", d.origins[0]+"/objects/$(sha256sum <open/open | cut -c-64)")
	d.awaitStatus("404", d.origins[0]+"/objects/$(sha256sum <secret/secret | cut -c-64)")
	d.want("1000000002", "echo other >secret/lost; slipway publish secret --stage secret")
	d.wantExit(3, "only up to revision 1", "slipway publish --from-stage secret@2")
	d.want("1000000002\nsecret", "slipway publish --from-stage secret@1; slipway cat secret")
}

func TestARecoveryFromMirrorsNamesTheStagesThatItLacks(t *testing.T) {
	d := newStagedDrill(t)
	d.destroyOrigin()
	if said := d.recover("--mirror http://" + d.mirrors[0]); !strings.Contains(said, "stage their changes again: open@1. Any that was not spreading") {
		t.Errorf("recover said:\n%s", said)
	}
	d.startOrigin(0)
	d.want("1000000002\nA open", "slipway publish open --stage open --id open; slipway stage show open")
}
