package e2e

import (
	"testing"
	"time"
)

func TestAUserWithNoHomeCanPin(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"apt": "cd /var/tmp; apt-get download demo",
		"dnf": "dnf -q -c dnf.conf --setopt pluginpath=$W/plugins --setopt reposdir=$W/root/etc/yum.repos.d --releasever 1 repoquery demo | grep demo",
	} {
		t.Run(name, func(t *testing.T) {
			m := managers[name]
			s := m.site(t, time.Hour)
			s.needOwnMounts()
			m.publish(s, 1)
			s.sh("%s", m.update)
			s.write("job", command)
			s.sh(`chmod 755 .. .; cp $(command -v slipway) .; mkdir -m 1777 tmp; unset SLIPWAY_STATE; export HOME=/nonexistent PATH=$W:$PATH
				unshare -m sh -ec 'mount --bind tmp /var/tmp; setpriv --reuid 65534 --regid 65534 --clear-groups sh -e' <job`)
		})
	}
}
