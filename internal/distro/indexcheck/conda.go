package indexcheck

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
)

// readRepodata checks the packages that a conda channel's repodata.json names. They lie beside it, unless it gives a base URL.
func readRepodata(c *checker, index string) error {
	// A first pass finds the base URL, which may follow the packages.
	var info struct {
		BaseURL string `json:"base_url"`
	}
	if err := c.readCondaPackages(index, &info, func(expectation) {}); err != nil || info.BaseURL != "" {
		return err
	}
	return c.readCondaPackages(index, &info, func(want expectation) { c.expect(index, want) })
}

// readCondaPackages decodes the member "info", and visits the packages one at a time.
func (c *checker) readCondaPackages(index string, info any, visit func(expectation)) error {
	return c.read(index, func(in *stanzaLimiter) error {
		decoder := json.NewDecoder(in)
		readPackage := func(name string) error {
			in.next()
			record := struct {
				SHA256, MD5 string
				Size        int64
			}{Size: unknownSize}
			if err := decoder.Decode(&record); err != nil {
				return fmt.Errorf("package %.100q: %w", name, err)
			}
			want := expectation{path: path.Join(path.Dir(index), name), size: record.Size}
			want.addStrongest(record.SHA256, record.MD5)
			visit(want)
			return nil
		}
		err := eachMember(decoder, func(name string) error {
			in.next()
			switch name {
			case "info":
				return decoder.Decode(info)
			case "packages", "packages.conda":
				return eachMember(decoder, readPackage)
			}
			return decoder.Decode(new(json.RawMessage))
		})
		if err != nil {
			return err
		}
		if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
			return errors.New("it is damaged after its last brace")
		}
		return nil
	})
}

// eachMember reads a JSON object. The function gets each member's name, and must decode its value.
func eachMember(decoder *json.Decoder, readValue func(name string) error) error {
	if token, err := decoder.Token(); err != nil {
		return err
	} else if token != json.Delim('{') {
		return errors.New("it has another value where a JSON object belongs")
	}
	for decoder.More() {
		name, err := decoder.Token()
		if err != nil {
			return err
		}
		if err := readValue(fmt.Sprint(name)); err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return err
}
