// Package testdistro makes a small package collection in each of four formats, and installs from it with the stock tools.
//
// Each format has two repositories that must agree: "apps" has the package app, and "libs" has lib, which app needs. Both are
// replaced in each release, and install a file that begins with its number. So an install that mixes two releases shows.
// app also needs some packages that never change.
package testdistro

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A Collection is a tree that each release rewrites.
type Collection struct {
	Dir   string
	Tools []Tool
	// Steady is how many packages never change, and Size the bytes in each package.
	Steady, Size int

	// built has each package's file, by its tool and name.
	built map[[2]string]built
}

// A pkg is one package. It installs one file, NAME.txt.
type pkg struct {
	name, repository string
	release          int
	needs            []string
	payload          []byte
}

// built is a package's file.
type built struct {
	pkg
	file    string // its name
	content []byte
}

var repositories = []string{"apps", "libs"}

func (c *Collection) packages(release int) []pkg {
	app := pkg{name: "app", repository: "apps", release: release, needs: []string{"lib"}}
	all := []pkg{{name: "lib", repository: "libs", release: release}}
	for i := range c.Steady {
		all = append(all, pkg{name: fmt.Sprint("steady", i), repository: "libs", release: 1})
		app.needs = append(app.needs, all[i+1].name)
	}
	all = append(all, app)
	for i, p := range all {
		noise := make([]byte, cmp.Or(c.Size, 20_000))
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8), byte(p.release), byte(p.release >> 8)}).Read(noise) // never fails
		all[i].payload = append(fmt.Appendln(nil, p.release), noise...)
	}
	return all
}

// Release replaces app and lib, with their indexes. The old packages are deleted.
func (c *Collection) Release(ctx context.Context, release int) error {
	if c.built == nil {
		c.built = map[[2]string]built{}
	}
	for _, tool := range c.Tools {
		byRepository := map[string][]built{}
		for _, p := range c.packages(release) {
			key, folder := [2]string{tool.Name, p.name}, filepath.Join(c.Dir, tool.Name, tool.folder(p.repository))
			if old := c.built[key]; old.release != p.release {
				file, content, err := tool.pack(ctx, p)
				if err == nil && old.file != "" {
					err = os.Remove(filepath.Join(folder, old.file))
				}
				if err := errors.Join(err, write(filepath.Join(folder, file), content)); err != nil {
					return err
				}
				c.built[key] = built{p, file, content}
			}
			byRepository[p.repository] = append(byRepository[p.repository], c.built[key])
		}
		for _, repository := range repositories {
			if err := tool.index(ctx, filepath.Join(c.Dir, tool.Name), repository, byRepository[repository]); err != nil {
				return err
			}
		}
	}
	return nil
}

func write(path string, content []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

// A member is a file of an archive.
type member struct {
	name    string
	content []byte
}

func tarOf(members ...member) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, m := range members { // a buffer takes whatever is written
		_ = w.WriteHeader(&tar.Header{Name: m.name, Mode: 0o644, Size: int64(len(m.content)), ModTime: time.Unix(1e9, 0), Format: tar.FormatGNU})
		_, _ = w.Write(m.content)
	}
	_ = w.Close()
	return out.Bytes()
}

func zstdOf(plain []byte) []byte {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // fails only for a bad option
	return encoder.EncodeAll(plain, nil)
}
