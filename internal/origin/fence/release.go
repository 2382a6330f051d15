package fence

import "fmt"

// A node that was left behind may have the only copies of versions that its cluster acknowledged, or of files
// that are damaged in the recovery. So it says that its folder may go only once the recovered origin has taken those.

const rejoin = "stop it, and add it again with slipway member add and an empty folder"

// A Release is the recovered origin's word that it has all that a node could give.
type Release struct {
	// Stage, if set, has the node's newest version, which the recovery lacked.
	Stage string `json:"stage,omitempty"`
	// LeftOut counts the files and folders of such versions that nobody has given so far.
	LeftOut int `json:"left_out,omitempty"`
}

// Release changes what the node tells its operator.
func (f *Fence) Release(r Release) { f.released.Store(&r) }

func (f *Fence) advice() string {
	r := f.released.Load()
	if r == nil {
		return "keep it running at its address, until the recovered origin has taken what it lacks"
	}
	advice := rejoin
	if r.LeftOut > 0 {
		advice = fmt.Sprintf("it could not give %d damaged files or folders, so start any other old node too, and only then %s", r.LeftOut, advice)
	}
	if r.Stage != "" {
		advice = fmt.Sprintf("what the recovery lacked is now in stage %q: %s", r.Stage, advice)
	}
	return advice
}

// Permits reports whether a permit is from the origin that has left this node behind, and for a credential.
func (f *Fence) Permits(permit []byte, credential string) bool {
	proof := f.notice.latest.Load()
	return proof != nil && f.Check() != nil && f.node.First.PermitsUnder(proof.KeyList, permit, credential)
}
