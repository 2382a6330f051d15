package history

import (
	"crypto/sha256"
	"encoding/hex"
	"strconv"
	"strings"
	"time"
)

// Note is what the lab needs of a root. It is parsed here, from the documented
// format, so that the judge shares no code with what it judges.
type Note struct {
	ID, Parent string
	Version    uint64 // 0 if the text is no root
	Stamp      int64
	Retention  time.Duration
	Message    string
}

// NoteText strips the signatures from a signed note.
func NoteText(signed string) string {
	text, _, _ := strings.Cut(signed, "\n\n")
	return text + "\n"
}

// ParseNote reads the text of a root.
func ParseNote(text string) Note {
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		label, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		fields[label] = value
	}
	number := func(label string) int64 {
		n, _ := strconv.ParseInt(fields[label], 10, 64)
		return n
	}
	id := sha256.Sum256([]byte(text))
	return Note{
		ID: hex.EncodeToString(id[:]), Parent: fields["parent"], Version: uint64(number("version")), Stamp: number("stamp"),
		Retention: time.Duration(number("retention")) * time.Millisecond, Message: strings.Trim(fields["message"], `"`),
	}
}
