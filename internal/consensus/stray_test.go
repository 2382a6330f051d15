package consensus

import "testing"

// After a reboot, nothing stops a sole voter from founding again on an empty folder.
func TestAStrayStartDoesNotLockASoleVoterOutOfItsFolder(t *testing.T) {
	for _, wayOn := range []string{"a vouch", "a reboot"} {
		t.Run(wayOn, func(t *testing.T) {
			onCluster(t, 1, func(t *testing.T, c *cluster) {
				m, _ := c.commit("a")
				own := m.dir
				c.reboot(m)
				m.dir = c.TempDir()
				for range 2 {
					c.start(m)
					c.commit("stray")
					c.stop(m)
				}

				m.dir = own
				for range 2 { // a restart doesn't choose between the two
					c.stop(m)
					c.start(m)
					c.expectNoQuorum()
				}
				if offered := m.status().Vouchable; len(offered) != 1 {
					t.Errorf("the status offers a vouch for %v", offered)
				}
				if wayOn == "a vouch" {
					c.must(m.node.Load().Vouch())
				} else {
					c.reboot(m)
					c.start(m)
				}
				c.commit("b")
				c.expect("a", "b")
			})
		})
	}
}

func TestASoleVoterDoesNotGoBackToAStrayFolderForItsHigherTerm(t *testing.T) {
	onCluster(t, 1, func(_ *testing.T, c *cluster) {
		m, _ := c.commit("a")
		own, stray := m.dir, c.TempDir()
		c.reboot(m)
		m.dir = stray
		for range 4 {
			c.start(m)
			c.commit("stray")
			c.reboot(m)
		}
		m.dir = own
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
