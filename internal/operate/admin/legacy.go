package admin

import (
	"os"
	"strings"
)

// This file is only for what earlier releases have stored.

func readOldRevoked(name string) (notes Notes, _ error) {
	text, err := os.ReadFile(name)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 0 {
			notes.Revoked = append(notes.Revoked, fields[0])
		}
	}
	return notes, err
}
