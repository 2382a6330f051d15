package consensus

import "testing"

func TestAStartOnAnEmptyFolderFoundsNothingAndLocksNobodyOut(t *testing.T) {
	for name, rebooted := range map[string]bool{"rebooted": true, "restarted": false} {
		t.Run(name, func(t *testing.T) {
			onTrustingNode(t, func(t *testing.T, c *cluster) {
				m, _ := c.commit("a")
				own := m.dir
				c.stop(m)
				if rebooted {
					c.reboot(m)
				}
				m.dir = c.TempDir()
				for range 2 {
					c.start(m)
					if m.node.Load().Vouch() == nil {
						t.Error("it took a vouch")
					}
					c.expectNoQuorum()
					c.stop(m)
				}

				m.dir = own
				c.start(m)
				c.commit("b")
				c.expect("a", "b")
			})
		})
	}
}
