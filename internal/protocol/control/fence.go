package control

// Fence shows any node, leading or not, a recovery's signed key list. If the
// node is of the cluster that the recovery replaced, it stops for good.
const Fence Call[[]byte, None] = "/v1/fence"

// MaxKeyList is the largest list that fits in a [Request]: one of about 250 keys.
const MaxKeyList = 32 << 10

// A Doubt says that a member is absent, and so may have been recovered without
// the leader's knowledge. The caller asks these servers for later key lists,
// and shows what it finds in [Request.KeyList] or by [Fence].
type Doubt struct {
	KeySeq  uint64   `json:"key_seq"` // the leader's newest key list
	Absent  []string `json:"absent"`  // the URLs of those members
	Mirrors []string `json:"mirrors,omitempty"`
	// Members are the URLs of all the members, by which mirrors' addresses are judged. Release 0.4.0 sends none.
	Members []string `json:"members,omitempty"`
	// Recent says that every member was in touch seconds ago.
	Recent bool `json:"recent,omitempty"`
	// Excused says that a recovery is unlikely: the absence is shorter than its watch, or mirrors
	// know of none. A change that it could bring back as a stage then waits for no answer.
	Excused bool `json:"excused,omitempty"`
}
