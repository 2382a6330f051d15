package redact

import (
	"encoding/base64"
	"encoding/hex"
	"os"
	"regexp"
	"strings"
	"unicode"
)

var (
	// word is a run of the characters that base64, hex and URL escapes use.
	word = regexp.MustCompile(`[\w+/%-]{12,}`)
	// key is a signing key, or any Ed25519 key in PEM, whose first bytes are fixed.
	key = regexp.MustCompile(`PRIVATE\+KEY\+[\w./-]+\+[0-9a-f]{8}\+[\w+/]{8,}|MC4CAQAwBQYDK2VwBCIEI[\w+/]{8,}`)
	// public is the name before a signing key, and the hash that stands for none in a key list.
	public = regexp.MustCompile(`[a-z0-9._-]+\+[0-9a-f]{8}\+|\b0{64}\b`)
	// hexKey is as long as a line of xxd -p. A git commit's hash is shorter.
	hexKey    = regexp.MustCompile(`^[[:xdigit:]]{60,}$`)
	plainText = regexp.MustCompile(`^[ -~\r\n]{30,}$`)
)

// HoldsKey reports whether text surely holds a secret key: plain, or all in base64 or hex.
func HoldsKey(text string) bool {
	joined := strings.Join(strings.Fields(text), "")
	fromBase64, _ := base64.StdEncoding.DecodeString(joined) // both give what comes before a fault
	fromHex, _ := hex.DecodeString(joined)
	return key.MatchString(text) || key.Match(fromBase64) || key.Match(fromHex)
}

// isEncodedText reports whether a word is base64 for some text, as each line of an encoded key file is.
func isEncodedText(w string) bool {
	text, _ := base64.StdEncoding.DecodeString(w) // its padding isn't part of the word
	return plainText.Match(text)
}

// randomWords returns the words that look random, and those that go on with one after a line's end.
func randomWords(input string) (found []string) {
	input = public.ReplaceAllLiteralString(input, ":")
	end := -1 // of the last word, if it was one of them
	for _, at := range word.FindAllStringIndex(input, -1) {
		w := trimExisting(input[at[0]:at[1]])
		continues := end >= 0 && strings.TrimSpace(input[end:at[0]]) == ""
		end = -1
		if continues || looksRandom(w) {
			found = append(found, w)
			end = at[1]
		}
	}
	return found
}

// trimExisting drops the start of a word for as long as that names something on disk, such as a temporary folder.
func trimExisting(w string) string {
	known := 0
	for part := range strings.SplitAfterSeq(w, "/") {
		if _, err := os.Lstat(w[:known+len(part)]); err != nil {
			break
		}
		known += len(part)
	}
	return w[known:]
}

// window is the shortest part of a key that is hidden. A shorter one leaves 138 of its bits unknown.
const window = 20

func looksRandom(w string) bool {
	for i := 0; i+window <= len(w); i++ {
		if isJumbled(w[i : i+window]) {
			return true
		}
	}
	return hexKey.MatchString(w)
}

// isJumbled reports whether text mixes capitals, small letters and digits more than names do.
// In a window of random base64 there are about 8 of each case, and 12 changes of kind.
func isJumbled(text string) bool {
	const other, upper, lower, digit = 0, 1, 2, 3
	var counts [4]int
	changes, last := 0, other
	for _, r := range text {
		var kind int
		switch {
		case unicode.IsUpper(r):
			kind = upper
		case unicode.IsLower(r):
			kind = lower
		case unicode.IsDigit(r):
			kind = digit
		default:
			continue
		}
		if last != other && kind != last {
			changes++
		}
		counts[kind]++
		last = kind
	}
	return counts[upper] >= 4 && counts[lower] >= 3 && changes >= 8
}
