package client_test

import (
	"context"
	"errors"
	"log"
	"strings"

	"github.com/harborline/slipway/client"
)

// An installer reads an index of paths, then downloads those that it wants from
// the same version. If that version expires first, it starts over.
func Example() {
	c, err := client.Open("/etc/slipway/repo.toml", client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	install := func(ctx context.Context) error {
		session, err := c.Pin(ctx)
		if err != nil {
			return err
		}
		defer session.Close()
		index, err := session.ReadFile("index")
		if err != nil {
			return err
		}
		var wanted []string
		for path := range strings.FieldsSeq(string(index)) {
			if strings.HasPrefix(path, "pool/editor") {
				wanted = append(wanted, path)
			}
		}
		return session.Download("downloads", wanted...)
	}

	err = install(context.Background())
	if errors.Is(err, client.ErrExpired) {
		err = install(context.Background())
	}
	if err != nil {
		log.Print(err)
	}
}
