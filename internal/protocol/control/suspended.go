package control

// ReadSuspended gives the grants that a recovery took out of force. [AddGrant] restores one.
const ReadSuspended Call[None, []Suspension] = "/v1/grants/suspended"

// A Suspension is a grant that is out of use until the admin resumes it.
type Suspension struct {
	Grant
	// Resumable says that the recovery found no sign that it may have missed a revocation. The admin must name any other.
	Resumable bool `json:"resumable,omitempty"`
}
