package control

import "github.com/harborline/slipway/internal/format/checkpoint"

// Countersign puts the caller's warrants in the checkpoint. The origin passes over any that is not for an order
// or a key that the caller may end, and all of them until every node has release 0.8.0.
const Countersign Call[[]checkpoint.Warrant, None] = "/v1/warrants"

// MaxWarrants is how many one call may bring.
const MaxWarrants = 1000
