package publish

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
)

// secretScanBytes is how much of each file is searched for secrets. A key or a config is a few
// kilobytes, and this leaves room for a plain archive of several.
const secretScanBytes = 256 << 10

var secretScanners = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, secretScanBytes) }}

// buildPublic is a [workcopy.Builder] that refuses a file with a Slipway secret
// in it, before any of the file reaches the sink.
func buildPublic(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
	scanner := secretScanners.Get().(*bufio.Reader)
	defer secretScanners.Put(scanner)
	scanner.Reset(content)
	head, err := scanner.Peek(secretScanBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return manifest.Entry{}, err
	}
	if secret := credential.FindSecret(head); secret != "" {
		return manifest.Entry{}, fail.As(fail.ErrUsage, "%q holds a Slipway %s, and would be published; keep it elsewhere, or --exclude it", path, secret)
	}
	if err != nil { // that was the whole file
		return manifest.StreamFile(bytes.NewReader(head), sink)
	}
	if l, uploading := sink.(*batcher); uploading {
		file, err := l.streamFile(path, scanner)
		if err == nil && file.Size > batchBytes { // its end shouldn't wait for other files to be read
			err = l.dispatch()
		}
		return file, err
	}
	return manifest.StreamFile(scanner, sink)
}
