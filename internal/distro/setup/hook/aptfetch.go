package hook

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// fetch answers a request with the file itself. That is for one whose SHA-256 apt doesn't know, above all
// a Release, which it would take from a mirror on trust. An error is of the fetch, or of the reply.
func (m *aptMethod) fetch(request aptMessage, file treeFile) error {
	defer file.Close()
	target, modified := request.field("Filename"), time.Unix(file.Stamp, 0)
	fields := []aptField{{"URI", request.field("URI")}, {"Filename", target}}
	if request.field("Last-Modified") != "" && file.isAt(filepath.Join(m.config.listsDir(), filepath.Base(target))) {
		return writeAptMessage(m.out, "201 URI Done", append(fields, aptField{"IMS-Hit", "true"})...)
	}
	size := fmt.Sprint(file.Size)
	fields = append(fields, aptField{"Size", size}, aptField{"Last-Modified", modified.UTC().Format(http.TimeFormat)})
	if err := writeAptMessage(m.out, "200 URI Start", fields...); err != nil {
		return err
	}
	// The folder may belong to apt's unprivileged user, so no symlink in it is followed.
	if err := os.Remove(target); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	out, err := os.OpenFile(target, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	// apt compares those that its index has.
	hashes := map[string]hash.Hash{"MD5Sum": md5.New(), "SHA1": sha1.New(), "SHA256": sha256.New(), "SHA512": sha512.New()}
	writers := []io.Writer{out}
	for _, h := range hashes {
		writers = append(writers, h)
	}
	_, err = file.CopyTo(io.MultiWriter(writers...), 0)
	if err := errors.Join(err, out.Close()); err != nil {
		return err
	}
	for name, h := range hashes {
		fields = append(fields, aptField{name + "-Hash", fmt.Sprintf("%x", h.Sum(nil))})
	}
	return writeAptMessage(m.out, "201 URI Done", append(fields, aptField{"Checksum-FileSize-Hash", size})...)
}
