package credential

import (
	"bytes"
	"encoding/base64"
	"regexp"
)

// encodedMarks are what base64 makes of "PRIVATE", at each of its three alignments.
var encodedMarks = []string{"UFJJVkFUR", "BSSVZBVE", "QUklWQVRF"}

// encodedReach is more than a key or a config takes in base64.
const encodedReach = 8 << 10

var base64Run = regexp.MustCompile(`(?:[A-Za-z0-9+/\s]|\\[rn/])+`)

// findEncodedSecret is [FindSecret] for the base64 in some text, as in a Kubernetes secret or a mail.
func findEncodedSecret(text []byte) string {
	for _, mark := range encodedMarks {
		for from := 0; from < len(text); from += encodedReach {
			at := bytes.Index(text[from:], []byte(mark))
			if at < 0 {
				break
			}
			from += at
			if secret := findInRuns(text[max(0, from-encodedReach):min(len(text), from+2*encodedReach)]); secret != "" {
				return secret
			}
		}
	}
	return ""
}

func findInRuns(text []byte) string {
	for _, run := range base64Run.FindAll(text, -1) {
		run = notBase64.ReplaceAll(run, nil)
		for skipped := range min(4, len(run)) { // it may begin with other words
			plain, _ := base64.RawStdEncoding.AppendDecode(nil, run[skipped:]) // only its last character can be at fault
			if secret := findPlainSecret(plain); secret != "" {
				return secret
			}
		}
	}
	return ""
}
