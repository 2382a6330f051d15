package e2e

import (
	"testing"
	"time"
)

func TestTheManualsPromotion(t *testing.T) {
	need(t, "apt-get", "apt-ftparchive", "dpkg-deb", "curl")
	s := newLoneSite(t, time.Hour)
	s.confineApt()
	for name, suite := range map[string]string{"old": "stable", "demo": "testing"} {
		s.write(name+"/DEBIAN/control", "Package: "+name+"\nVersion: 1\nArchitecture: all\nMaintainer: none\nDescription: demo\n")
		s.write(name+"/"+name, "installed "+name)
		s.sh("mkdir -p tree/%s/pool; dpkg-deb --root-owner-group -b %s tree/%[1]s/pool; cd tree/%[1]s; apt-ftparchive packages pool >Packages", suite, name)
	}
	s.publish()
	s.sh("%s", blocksOf("promotion.md")[0])
	s.wantExit(4, "", "slipway cat testing/pool/demo_1_all.deb")
	s.want("3", "slipway mv stable archive --allow-mass-delete")

	s.write("root/etc/apt/sources.list", "deb [trusted=yes] "+s.origin.Nodes[0].URL+"/v/stable-1.1/stable ./\n")
	s.want("installed demo", "apt-get update --error-on=any >&2; apt-get install -y old demo >&2; cat root/demo")
}

func TestCopyAndMove(t *testing.T) {
	need(t)
	s := newLoneSite(t, time.Hour)
	s.sh("cd tree; mkdir a rest; echo 1 >a/one; echo 2 >a/two; touch rest/1 rest/2 rest/3; cd ..; slipway publish tree")
	s.want("would add 3, change 0 and delete 3 paths of version 1", "slipway mv a b --dry-run | tail -1")
	for range 2 {
		s.want("2", "slipway mv a b --id move")
	}
	s.wantExit(2, "", "slipway cp b c --id move")
	s.wantExit(2, "", "slipway cp rest/1 b/ --id move")
	s.wantExit(4, "", "slipway mv a b")
	s.wantExit(3, "", "slipway cp b/one b/two")
	s.want("3\n1", "slipway cp b/one b/two --base 2; slipway cat b/two")
	s.want("4\n2", "slipway cp --version 1 a/two c/; slipway cat c/two")
	s.want("5\n1", `printf '/b/one=x\r\n' | slipway publish --prefix c --copy-from -; slipway cat c/x`)
	s.want("2", "slipway checkout tree >&2; cat tree/c/two")
	s.wantExit(2, `did it mean "c/x"`, "echo 'c/x ' | slipway publish --base 5 --delete-from -")

	s.sh("slipway takedown c/two --reason bad")
	s.wantExit(9, "", "slipway cp c d")
	s.sh("slipway takedown --lift 1")
	s.wantExit(9, "", "slipway cp c d")
	s.want("6\nx", "slipway publish --copy c=d --delete d/two --base 5; slipway ls d")

	s.sh("slipway publish --copy d=staged --stage next")
	s.want("7\n1", "slipway publish --from-stage next --copy d=e; slipway cat staged/x")
	s.want("1", "slipway cat e/x")
}
