package hook

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"iter"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

const (
	maxAptLine  = 1 << 20
	maxAptBatch = 64
	// apt keeps aptPipeline requests open, and sends another for each answer. The next comes within aptTurn, if there is one.
	aptPipeline = 10
	aptTurn     = 2 * time.Millisecond
)

// An aptMessage is a line with a code, and then fields up to an empty line.
type aptMessage struct {
	code   string
	fields map[string][]string
}

func (m aptMessage) field(name string) string { return cmp.Or(m.fields[name]...) }

func newAptScanner(r io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxAptLine)
	return lines
}

// readAptMessage returns io.EOF once apt has no more to say.
func readAptMessage(lines *bufio.Scanner) (aptMessage, error) {
	m := aptMessage{fields: map[string][]string{}}
	for lines.Scan() {
		switch line := lines.Text(); {
		case m.code == "":
			m.code, _, _ = strings.Cut(line, " ")
		case line == "":
			return m, nil
		default:
			name, value, _ := strings.Cut(line, ":")
			m.fields[name] = append(m.fields[name], strings.TrimSpace(value))
		}
	}
	return aptMessage{}, cmp.Or(lines.Err(), io.EOF)
}

// aptBatches yields, each time, all the messages that have come since the last.
func aptBatches(r io.Reader) iter.Seq2[[]aptMessage, error] {
	return func(yield func([]aptMessage, error) bool) {
		messages, done := make(chan aptMessage, maxAptBatch), make(chan struct{})
		defer close(done)
		var failure error
		go func() {
			defer close(messages)
			for lines := newAptScanner(r); ; {
				message, err := readAptMessage(lines)
				if err != nil {
					failure = err
					return
				}
				select {
				case messages <- message:
				case <-done:
					return
				}
			}
		}()
		for first := range messages {
			if !yield(gather(first, messages), nil) {
				return
			}
		}
		if !errors.Is(failure, io.EOF) {
			yield(nil, failure)
		}
	}
}

// gather waits a moment for a full batch. Each costs a lookup, and apt's ten would otherwise come as one and then nine.
func gather(first aptMessage, messages <-chan aptMessage) []aptMessage {
	batch := []aptMessage{first}
	for len(batch) < maxAptBatch && (len(batch) < aptPipeline || len(messages) > 0) {
		select {
		case message, open := <-messages:
			if !open {
				return batch
			}
			batch = append(batch, message)
		case <-time.After(aptTurn):
			return batch
		}
	}
	return batch
}

type aptField struct{ name, value string }

// writeAptMessage leaves out empty fields, and folds those of several lines.
func writeAptMessage(w io.Writer, heading string, fields ...aptField) error {
	text := heading + "\n"
	for _, f := range fields {
		if f.value != "" {
			text += f.name + ": " + strings.ReplaceAll(f.value, "\n", "\n ") + "\n"
		}
	}
	_, err := io.WriteString(w, text+"\n")
	return err
}

// aptConfig has the settings of this run of apt, those of its command line too, by their names in lower case.
type aptConfig map[string]string

func parseAptConfig(m aptMessage) aptConfig {
	config := aptConfig{}
	for _, item := range m.fields["Config-Item"] {
		name, value, _ := strings.Cut(item, "=")
		config[strings.ToLower(unescape(name))] = unescape(value)
	}
	return config
}

// unescape undoes percent-encoding, unless the text has none that is valid.
func unescape(text string) string {
	if plain, err := url.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// listsDir returns the folder of apt's indexes.
func (c aptConfig) listsDir() string { return c.path("state", "lists") }

// sourcesDir returns sources.list.d.
func (c aptConfig) sourcesDir() string { return c.path("etc", "sourceparts") }

// path returns the setting Dir::GROUP::NAME. A relative path is beneath its parent setting's.
func (c aptConfig) path(group, name string) string {
	dir := c["dir::"+group+"::"+name]
	for _, parent := range []string{c["dir::"+group], c["dir"]} {
		if filepath.IsAbs(dir) || strings.HasPrefix(dir, "./") || strings.HasPrefix(dir, "../") {
			break
		}
		if parent != "" {
			dir = parent + "/" + dir
		}
	}
	return filepath.Join(c["rootdir"], dir)
}
