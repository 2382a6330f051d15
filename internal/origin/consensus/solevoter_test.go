package consensus

import "testing"

// onSoleMemberWithAPast runs a test on a node that has had a peer, and has committed "a".
func onSoleMemberWithAPast(t *testing.T, test func(*cluster, *machine)) {
	for _, past := range []string{"moved", "mistyped"} {
		t.Run(past, func(t *testing.T) {
			onTrustingNode(t, func(_ *testing.T, c *cluster) {
				gone, _ := c.commit("a")
				stays := gone
				if past == "moved" {
					c.addVoter(gone)
					stays = c.machines[1]
				} else {
					gone = c.addMachine()
					_, err := c.onLeader(func(n *Node) error { return n.AddMember(c.Context(), gone.Member) })
					c.must(err)
				}
				_, err := c.onLeader(func(n *Node) error { return n.RemoveMember(c.Context(), gone.ID) })
				c.must(err)
				c.stop(gone)
				c.listed = []Member{stays.Member}
				c.expect("a")
				test(c, stays)
			})
		})
	}
}

func TestATriedBackupOfASoleMemberThatHasHadAPeerWaitsForAVouch(t *testing.T) {
	onSoleMemberWithAPast(t, func(c *cluster, m *machine) {
		backup, ownMarks := c.copyFolder(m), m.markDir
		c.commit("b", "b", "b")
		c.stop(m)
		m.dir, m.markDir = backup, c.TempDir()
		c.start(m)
		c.awaitProven(m)
		c.stop(m)

		m.markDir = ownMarks
		c.start(m)
		c.expectNoQuorum()
	})
}

func TestAStartOnACopyDoesNotLockOutASoleMemberThatHasHadAPeer(t *testing.T) {
	onSoleMemberWithAPast(t, func(c *cluster, m *machine) {
		own, copied := m.dir, c.copyFolder(m)
		c.commit("b", "b", "b")
		c.reboot(m)
		m.dir, c.trusting = copied, false
		c.start(m)
		c.expectNoQuorum()
		c.stop(m)

		m.dir = own
		c.start(m)
		c.expectNoQuorum()
		c.vouch(m)
		c.expect("a", "b", "b", "b")
	})
}

func TestAPlainBackupOfASoleMemberThatHasHadAPeerTakesNoVouch(t *testing.T) {
	onSoleMemberWithAPast(t, func(c *cluster, m *machine) {
		backup := c.copyFolder(m)
		c.reboot(m)
		c.start(m)
		c.commit("b")
		c.stop(m)
		m.dir = backup
		c.start(m)
		c.expectNoQuorum()
		if m.node.Load().Vouch() == nil {
			c.Fatal("it took a vouch")
		}
	})
}
