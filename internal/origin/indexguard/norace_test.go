//go:build !race

package indexguard

const usualHistories = 40
