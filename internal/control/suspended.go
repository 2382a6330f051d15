package control

// ReadSuspended gives the grants that a recovery took out of force. [AddGrant] restores one.
const ReadSuspended Call[None, []Grant] = "/v1/grants/suspended"
