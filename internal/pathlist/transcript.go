package pathlist

import (
	"maps"
	"sync"
)

// A Transcript is the text of the rules that a scan obeyed, for the origin to obey too. It is safe for concurrent use.
type Transcript struct {
	CommandLine []string

	mu    sync.Mutex
	files map[string]string
}

// Transcribed returns the same rules, but ones that note each ignore file that is added to them.
// Nil rules have no transcript.
func (r *Rules) Transcribed() (*Rules, *Transcript) {
	if r == nil {
		return nil, nil
	}
	noting := *r
	noting.transcript = &Transcript{files: map[string]string{}}
	for _, p := range r.overrides {
		noting.transcript.CommandLine = append(noting.transcript.CommandLine, p.text)
	}
	return &noting, noting.transcript
}

// Files returns the ignore files so far, by their directories.
func (t *Transcript) Files() map[string]string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.files)
}

func (t *Transcript) note(dir, text string) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files[dir] = text
}
