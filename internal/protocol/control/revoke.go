package control

// RevokeKey is [Revoke] that is refused if the name has another key than the one given, which
// is empty for none. So a delayed copy of the call can't end the name's next grant.
const RevokeKey Call[Grant, None] = "/v1/revoke2"
