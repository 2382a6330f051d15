package origin_test

import "testing"

func TestAnyMajorityStartsAfterAPlannedShutdown(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		c.Nodes[0].AwaitVersion(c.Publish(files{"f": "one"}))
		c.Nodes[0].Shutdown()
		c.Nodes[1].AwaitVersion(c.Publish(files{"f": "two"}))
		c.Nodes[1].Shutdown()
		c.Nodes[2].Shutdown()

		c.Nodes[0].Start()
		c.Nodes[1].Start()
		wantFiles(t, c.Nodes[0], c.Publish(files{"g": "three"}), files{"f": "two", "g": "three"})
	})
}

// Node 2 saw node 1 stop, and is cut off while that one publishes and is then restored.
func TestANodeThatWasCutOffProvesNoBackup(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		absent, restored, cutOff := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		absent.Stop()
		version := c.Publish(files{"f": "one"})
		restored.AwaitVersion(version)
		cutOff.AwaitVersion(version)
		restored.Shutdown()
		heal := c.Isolate(cutOff)
		restore := backUp(t, restored)
		restored.Reboot()
		restored.Start()
		absent.Start()
		check(t, c.Admin.Vouch(t.Context(), restored.Address))
		c.Publish(files{"precious": "x"})

		absent.Stop()
		restore()
		restored.Reboot()
		heal()
		restored.Start()
		wantNoPublish(t, c)
		absent.Start()
		wantFiles(t, restored, c.Publish(files{"g": "two"}), files{"precious": "x"})
	})
}
