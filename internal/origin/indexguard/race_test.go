//go:build race

package indexguard

// The race detector makes each history take ten times as long.
const usualHistories = 4
