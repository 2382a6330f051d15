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

// The stray history was founded by mistake, and has had more elections.
func TestASoleVoterDoesNotGoBackToAStrayFolderForItsHigherTerm(t *testing.T) {
	onTrustingNode(t, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		own, stray := m.dir, c.TempDir()
		c.reboot(m)
		m.dir, c.founded = stray, false
		for range 4 {
			c.start(m)
			c.commit("stray")
			c.reboot(m)
		}
		m.dir, c.founded = own, true
		c.start(m)
		for range 30 {
			c.commit("more")
		}
		c.stop(m)
		m.dir = stray
		c.start(m)
		c.expectNoQuorum()
	})
}
