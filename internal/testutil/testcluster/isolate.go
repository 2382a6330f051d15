package testcluster

// Isolate cuts a node off from the others, both ways, until heal is called. That
// ends every other cut too.
func (c *Cluster) Isolate(n *Node) (heal func()) {
	for _, other := range c.Nodes {
		if other != n {
			n.Cut(other)
			other.Cut(n)
		}
	}
	return func() {
		for _, each := range c.Nodes {
			each.cuts.Clear()
		}
	}
}
