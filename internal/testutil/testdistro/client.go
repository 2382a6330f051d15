package testdistro

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A Tool is a package manager and its format. Its repositories are in the collection's folder Name.
type Tool struct {
	Name string
	// Label tells apart one of [Awkward].
	Label string
	// Programs are what it needs on this machine.
	Programs []string

	// folder is where a repository's packages go.
	folder func(repository string) string
	pack   func(context.Context, pkg) (file string, content []byte, _ error)
	index  func(_ context.Context, dir, repository string, packages []built) error
	// settings returns a client's files. With several URLs, each is an entry for the same repositories.
	settings func(urls []string) map[string]string
	// These are shell scripts, run in the client's folder, which is also $W. Packages go into root, and indexes into lists.
	update, install string
}

// Tools are all four.
var Tools = []Tool{Apt, Dnf, Pacman, Conda}

// A Client is one machine with a tool, whose settings are the defaults but for where it keeps things.
type Client struct {
	Tool
	Dir string
	// Run runs a script in Dir, with $W and $HOME set to that.
	Run func(ctx context.Context, script string) error
}

// Point gives the client the URLs of the top of the collection.
func (c Client) Point(urls ...string) (err error) {
	var folders []string
	for _, url := range urls {
		folders = append(folders, url+"/"+c.Name)
	}
	for name, text := range c.settings(folders) {
		err = errors.Join(err, write(filepath.Join(c.Dir, name), []byte(strings.ReplaceAll(text, "$W", c.Dir))))
	}
	return err
}

// Forget deletes the client's indexes.
func (c Client) Forget() error { return os.RemoveAll(filepath.Join(c.Dir, "lists")) }

// Update fetches the indexes.
func (c Client) Update(ctx context.Context) error { return c.Run(ctx, c.update) }

// Install puts app on an empty system, by the indexes of the last update. It returns the releases of app and lib.
func (c Client) Install(ctx context.Context) (app, lib int, _ error) {
	if err := os.RemoveAll(filepath.Join(c.Dir, "root")); err != nil {
		return 0, 0, err
	}
	if err := c.Run(ctx, c.install); err != nil {
		return 0, 0, err
	}
	app, errApp := c.installed("app")
	lib, errLib := c.installed("lib")
	return app, lib, errors.Join(errApp, errLib)
}

func (c Client) installed(name string) (release int, _ error) {
	payload, err := os.ReadFile(filepath.Join(c.Dir, "root", name+".txt"))
	if err == nil {
		_, err = fmt.Sscanln(string(payload), &release)
	}
	return release, err
}
