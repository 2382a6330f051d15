package pathlist

import (
	"maps"
	"path"
	"slices"
	"sync"
)

// A Transcript is the text of the rules that a scan obeyed, for the origin to obey too. It is safe for concurrent use.
type Transcript struct {
	CommandLine []string

	mu           sync.Mutex
	files        map[string]string
	skipped      map[string]bool
	skippedBytes int
}

// maxSkippedBytes keeps a request small enough to wait beside its publisher's others.
const maxSkippedBytes = 32 << 10

// Transcribed returns the same rules, but ones that note each ignore file that is added to them.
// Nil rules have no transcript.
func (r *Rules) Transcribed() (*Rules, *Transcript) {
	if r == nil {
		return nil, nil
	}
	noting := *r
	noting.transcript = &Transcript{files: map[string]string{}, skipped: map[string]bool{}}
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

// Skipped returns the paths that the command line has left out, and whether those are all.
func (t *Transcript) Skipped() (paths []string, complete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Keys(t.skipped)), t.skippedBytes < maxSkippedBytes
}

func (t *Transcript) noteSkipped(dir, name string) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if skipped := path.Join(dir, name); t.skippedBytes < maxSkippedBytes && !t.skipped[skipped] {
		t.skipped[skipped] = true
		t.skippedBytes += len(skipped)
	}
}
