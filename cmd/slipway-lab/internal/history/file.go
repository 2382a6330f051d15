package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

const format = 1

// line is one line of the file, with one field set. The header comes first.
type line struct {
	Header   *Header   `json:"header,omitempty"`
	Publish  *Publish  `json:"publish,omitempty"`
	Read     *Read     `json:"read,omitempty"`
	Root     *Root     `json:"root,omitempty"`
	Takedown *Takedown `json:"takedown,omitempty"`
	StageAct *StageAct `json:"stage,omitempty"`
	Probe    *Probe    `json:"probe,omitempty"`
	Tagging  *Tagging  `json:"tagging,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Hiccup   *Hiccup   `json:"hiccup,omitempty"`
	Incident *Incident `json:"incident,omitempty"`
}

// Recorder writes a history as lines of JSON. It is safe for concurrent use.
type Recorder struct {
	Header

	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer // keeps its first error for Close
}

// Create starts a history, and its clock.
func Create(path string, h Header) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	h.Format = format
	h.Began = time.Now()
	r := &Recorder{Header: h, file: file, out: bufio.NewWriter(file)}
	r.write(line{Header: &h})
	return r, nil
}

// Now returns the time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.Began) }

// Publish records an attempt that has ended.
func (r *Recorder) Publish(p Publish) { r.write(line{Publish: &p}) }

// Read records a read that has ended.
func (r *Recorder) Read(read Read) { r.write(line{Read: &read}) }

// Root records a root that a server has just given.
func (r *Recorder) Root(server, text string) { r.write(line{Root: &Root{r.Now(), server, text}}) }

// Takedown records a takedown that has ended.
func (r *Recorder) Takedown(t Takedown) { r.write(line{Takedown: &t}) }

// StageAct records a command about a stage that has ended.
func (r *Recorder) StageAct(act StageAct) { r.write(line{StageAct: &act}) }

// Probe records the answer to a request by hash.
func (r *Recorder) Probe(p Probe) { r.write(line{Probe: &p}) }

// Tagging records a command about a tag that has ended.
func (r *Recorder) Tagging(t Tagging) { r.write(line{Tagging: &t}) }

// Fault records a fault that has ended.
func (r *Recorder) Fault(f Fault) { r.write(line{Fault: &f}) }

// Hiccup records lost time.
func (r *Recorder) Hiccup(h Hiccup) { r.write(line{Hiccup: &h}) }

// Incident records a failure.
func (r *Recorder) Incident(format string, args ...any) {
	r.write(line{Incident: &Incident{r.Now(), fmt.Sprintf(format, args...)}})
}

func (r *Recorder) write(l line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = json.NewEncoder(r.out).Encode(l)
}

// Close finishes the file.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.out.Flush(), r.file.Close())
}

// Load reads what a [Recorder] wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var h History
	decoder := json.NewDecoder(file)
	for number := 1; ; number++ {
		var l line
		if err := decoder.Decode(&l); errors.Is(err, io.EOF) && number > 1 {
			return &h, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, number, err)
		}
		if l.Header != nil {
			h.Header = *l.Header
		}
		if h.Format != format {
			return nil, fmt.Errorf("%s is not a history of format %d", path, format)
		}
		keep(&h.Publishes, l.Publish)
		keep(&h.Reads, l.Read)
		keep(&h.Roots, l.Root)
		keep(&h.Takedowns, l.Takedown)
		keep(&h.StageActs, l.StageAct)
		keep(&h.Probes, l.Probe)
		keep(&h.Taggings, l.Tagging)
		keep(&h.Faults, l.Fault)
		keep(&h.Hiccups, l.Hiccup)
		keep(&h.Incidents, l.Incident)
	}
}

func keep[T any](all *[]T, event *T) {
	if event != nil {
		*all = append(*all, *event)
	}
}
