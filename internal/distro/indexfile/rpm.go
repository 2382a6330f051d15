package indexfile

import (
	"bufio"
	"bytes"
	"errors"
	"html"
	"io"
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// An rpmParser picks a few tags out of repomd.xml or primary.xml. Package encoding/xml would take twenty times as long.
// No attribute may hold a "<", so what lies between two of them is one tag and the text that follows it.
type rpmParser struct {
	Info
	in      *bufio.Reader
	unended bool // the last piece that was read filled the buffer
	latin1  bool

	root, element string // the names of the outermost element, and of those that each name a file
	file          File
	inElement     bool
	elsewhere     bool // the file has a base URL of its own
}

func parseRPM(format Format, plain *Plain, visit func(*File)) (Info, error) {
	p := &rpmParser{in: bufferFor(plain, bufferSize), element: "package"}
	if format == Repomd {
		p.element = "data"
	}
	closed, err := p.readRoot()
	p.Recognized = format == Primary || p.root == "repomd"
	if strings.EqualFold(p.root, "html") {
		err = errors.New("it is a web page")
	}
	for err == nil && !closed && p.Recognized {
		var piece []byte
		if piece, err = p.next(); err == nil {
			closed = p.take(piece, visit)
		}
	}
	if err == nil && p.Recognized {
		_, err = io.Copy(io.Discard, p.in) // to reach the compressor's checksum
	}
	return p.Info, cutOff(err)
}

// read returns the bytes up to the next "<", or as many of them as fit.
func (p *rpmParser) read() ([]byte, error) {
	piece, err := p.in.ReadSlice('<')
	p.unended = errors.Is(err, bufio.ErrBufferFull)
	switch {
	case err == nil:
		return piece[:len(piece)-1], nil
	case p.unended, errors.Is(err, io.EOF) && len(piece) > 0:
		return piece, nil
	}
	return nil, err
}

// next returns a tag, without its "<", and the start of the text that follows. It passes over comments and CDATA.
func (p *rpmParser) next() (piece []byte, err error) {
	for {
		for p.unended && err == nil {
			_, err = p.read()
		}
		if err == nil {
			piece, err = p.read()
		}
		if err != nil || len(piece) == 0 || piece[0] != '!' {
			return piece, err
		}
		end := []byte(">")
		if bytes.HasPrefix(piece, []byte("!--")) {
			end = []byte("-->")
		} else if bytes.HasPrefix(piece, []byte("![CDATA[")) {
			end = []byte("]]>")
		}
		for err == nil && !bytes.Contains(piece, end) {
			piece, err = p.read()
		}
	}
}

// readRoot reads up to the outermost element, and reports whether that is empty.
func (p *rpmParser) readRoot() (closed bool, _ error) {
	before, err := p.read()
	if errors.Is(err, io.EOF) || len(bytes.Trim(before, " \t\r\n\ufeff")) > 0 {
		return false, errors.New("it has no XML")
	}
	for err == nil {
		var piece []byte
		if piece, err = p.next(); err != nil {
			break
		}
		if !bytes.HasPrefix(piece, []byte("?")) {
			p.root = string(tagName(piece))
			return tagOf(piece).empty, nil
		}
		switch strings.ToLower(string(tagOf(piece).attribute("encoding"))) {
		case "", "utf-8", "utf8", "us-ascii", "ascii":
		case "iso-8859-1", "latin1":
			p.latin1 = true
		default:
			p.flaw("only UTF-8, Latin-1 and ASCII can be read")
		}
	}
	return false, err
}

// take reports whether a piece closes the outermost element.
func (p *rpmParser) take(piece []byte, visit func(*File)) (closed bool) {
	if len(piece) > 0 && piece[0] == '/' {
		name := tagName(piece[1:])
		if string(name) == p.element && p.inElement {
			p.inElement = false
			if len(p.file.Name) == 0 {
				p.flaw("a %s has no location", p.element)
			} else if !p.elsewhere {
				visit(&p.file)
			}
		}
		return string(name) == p.root && bytes.Contains(piece, []byte(">"))
	}
	switch name := tagName(piece); {
	case string(name) == p.element:
		p.file.reset()
		p.file.Role = rpmRoles[string(tagOf(piece).attribute("type"))]
		p.inElement, p.elsewhere = true, false
	case !p.inElement:
	case string(name) == "location":
		t := tagOf(piece)
		p.file.Name = append(p.file.Name[:0], p.decode(t.attribute("href"))...)
		p.elsewhere = len(t.attribute("xml:base")) > 0 || isURL(p.file.Name)
	case string(name) == "checksum":
		t := tagOf(piece)
		if algorithm, known := rpmHashes[strings.ToLower(string(t.attribute("type")))]; known {
			p.file.setSum(algorithm, t.text)
		}
	case string(name) == "size" && p.element == "data":
		p.file.Size = p.size(tagOf(piece).text)
	case string(name) == "size":
		p.file.Size = p.size(tagOf(piece).attribute("package"))
	}
	return false
}

// isURL is as librepo tells, which then adds no base.
func isURL(name []byte) bool { return bytes.Contains(name, []byte("://")) }

var rpmRoles = map[string]Role{"primary": AsXML, "primary_zck": AsZchunk, "primary_db": AsDatabase}

var rpmHashes = map[string]Algorithm{"md5": MD5, "sha": SHA1, "sha1": SHA1, "sha224": SHA224, "sha256": SHA256, "sha384": SHA384, "sha512": SHA512}

func (p *rpmParser) decode(value []byte) []byte {
	if p.latin1 {
		value, _ = charmap.ISO8859_1.NewDecoder().Bytes(value) // every byte has a meaning
	}
	if bytes.IndexByte(value, '&') >= 0 {
		return []byte(html.UnescapeString(string(value)))
	}
	return value
}

// tagName leaves out any namespace.
func tagName(piece []byte) []byte {
	start := 0
	for i, b := range piece {
		if b == ':' {
			start = i + 1
		} else if b <= ' ' || b == '>' || b == '/' {
			return piece[start:i]
		}
	}
	return piece[start:]
}

type tag struct {
	inside, text []byte
	empty        bool
}

func tagOf(piece []byte) tag {
	var quote byte
	for i, b := range piece {
		switch {
		case b == quote:
			quote = 0
		case quote != 0:
		case b == '"' || b == '\'':
			quote = b
		case b == '>':
			return tag{piece[:i], bytes.TrimSpace(piece[i+1:]), i > 0 && piece[i-1] == '/'}
		}
	}
	return tag{inside: piece}
}

// attribute returns a value as it is written, or nil.
func (t tag) attribute(name string) []byte {
	_, rest := cutWord(bytes.ReplaceAll(t.inside, []byte("\n"), []byte(" ")))
	for {
		key, quoted, _ := bytes.Cut(rest, []byte("="))
		if quoted = bytes.TrimSpace(quoted); len(quoted) == 0 {
			return nil
		}
		var value []byte
		value, rest, _ = bytes.Cut(quoted[1:], quoted[:1])
		if string(bytes.TrimSpace(key)) == name {
			return value
		}
	}
}
