package publish

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// A version is reported only once the floor has reached it, which takes a new file. So the
// state folder keeps some room in reserve, in case it fills while the origin saves the version.
const (
	reserveName = "reserve"
	reserveSize = 64 << 10
)

// reserveRoom does its best. Without the reserve, a full folder makes the outcome unknown, which is safe.
func (p *Publisher) reserveRoom() {
	path := filepath.Join(p.StateDir, reserveName)
	if info, err := os.Stat(path); p.Request.DryRun || (err == nil && info.Size() == reserveSize) {
		return
	}
	noise := make([]byte, reserveSize) // which no file system can compress
	rand.Read(noise)
	_ = os.WriteFile(path, noise, 0o600)
}

func (p *Publisher) raiseFloor(ctx context.Context, note []byte) error {
	_, err := p.Reader.RaiseFloor(ctx, note)
	full := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if full && os.Remove(filepath.Join(p.StateDir, reserveName)) == nil {
		_, err = p.Reader.RaiseFloor(ctx, note)
	}
	return err
}
