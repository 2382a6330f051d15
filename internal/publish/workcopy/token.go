package workcopy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/pathlist"
)

// A tree that is refilled from another copy, or restored from a backup, looks just like one that has been
// edited. So a checkout, or any publish but the first, leaves a token in the tree, which the record's label has too, and which is renewed
// before each change to the record. A refill brings along its source's token, or takes this one away.
//
// A token is the name of a file or an empty folder in [pathlist.TokenDir]: SCOPE.RANDOM. As content it could be skipped by a
// tool that compares sizes and times, as rsync does. The scope lets one tree stand for several prefixes.

const tokenText = "This file's name ties a Slipway working copy to its record. It is never published.\n"

// tokens are the sorted names of a tree's tokens in one scope. Only a refill leaves more than one.
type tokens []string

// scope stands for the copy's repository and prefix.
func (c *Copy) scope() string { return ShortHash(c.options.Repo.RootKey + "\x00" + c.Prefix) }

func (c *Copy) tokenDir() string { return filepath.Join(c.Tree, pathlist.TokenDir) }

func (c *Copy) readTokens() (tokens, error) {
	info, err := os.Lstat(c.tokenDir())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return nil, fmt.Errorf("%q is not a folder, and Slipway needs that name for one; move it aside", c.tokenDir())
	}
	entries, err := os.ReadDir(c.tokenDir())
	if err != nil {
		return nil, err
	}
	var found tokens
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), c.scope()+".") {
			found = append(found, entry.Name())
		}
	}
	return found, nil
}

// owns reports whether a tree with these tokens is the one that the record describes.
func (l label) owns(found tokens) bool {
	return slices.Equal(found, l.Tokens) || slices.Equal(found, tokens{l.NextToken})
}

// renewToken comes before work is saved, and so before the record changes. The label accepts
// both the old token and the new while the tree's is replaced, so a crash leaves the two tied.
func (c *Copy) renewToken(s stage, edits *Edits) error {
	found, err := c.readTokens()
	if err != nil {
		return err
	}
	l, err := readLabel(c.dir)
	if err != nil {
		return err
	}
	publishesAgain := s == publishing && c.Recorded() && (edits.Changed() || len(l.Tokens) > 0)
	first := len(found) == 0 && (s == writing || publishesAgain) && !c.options.Temporary
	outdated := len(found) > 0 && (edits.Changed() || l.OldToken || !slices.Equal(found, l.Tokens))
	next := ""
	if first || outdated {
		next = c.scope() + "." + strings.ToLower(rand.Text())
	}
	err = c.relabel(func(l *label) {
		folder := folderIdentity(c.Tree)
		if inUse(c.dir) {
			l.Stale = l.stalenessOf(found, folder) // or the new token would hide it
		}
		l.PublishedToken = s != writing && (l.PublishedToken || first && len(l.Tokens) == 0)
		l.Folder = folder
		l.Tokens = found
		l.NextToken = next
	})
	if err != nil {
		return err
	}
	if next == "" {
		return nil
	}
	err = c.replaceTokens(found, next, s)
	full := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || full && s == publishing { // such a tree can be published
		return c.relabel(func(l *label) { l.OldToken = len(found) > 0 })
	}
	if err != nil {
		return fmt.Errorf("renew the working copy's token: %w", err)
	}
	return c.relabel(func(l *label) {
		l.Tokens = tokens{next}
		l.TokenSeen = c.tokenFingerprint(l.Tokens)
		l.NextToken = ""
		l.OldToken = false
	})
}

// replaceTokens leaves the tree with one token, durably. It is atomic unless there were several.
func (c *Copy) replaceTokens(old tokens, next string, s stage) error {
	dir := c.tokenDir()
	if len(old) == 0 && s == publishing { // its jobs know nothing of tokens, and would list a file in their indexes
		return durable.MkdirAll(filepath.Join(dir, next), 0o777)
	}
	if len(old) == 0 {
		if err := durable.MkdirAll(dir, 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(dir, next), []byte(tokenText), 0o666); err != nil {
			return err
		}
		return durable.SyncDir(dir)
	}
	for _, name := range old[1:] {
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	if err := os.Rename(filepath.Join(dir, old[0]), filepath.Join(dir, next)); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

// isToken reports whether a path is, or lies in, a folder of tokens. A version has one only if a
// release that knew no tokens has published a checked-out tree, and a checkout must not fetch it.
func isToken(path string) bool {
	return strings.Contains(path, pathlist.TokenDir) && slices.Contains(strings.Split(path, "/"), pathlist.TokenDir)
}
