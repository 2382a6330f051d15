package indexfile

import (
	"bytes"
	"io"
	"path"
)

// A controlParser reads Debian's control format, in pieces of any length.
type controlParser struct {
	Info
	format Format
	visit  func(*File)
	memory scratch

	partial []byte // a line whose end is still to come
	armor   armor
	stanzas int
	read    int // bytes since the last stanza that named a file

	// These are of the present stanza.
	fields     int
	hasPackage bool
	binary     File
	directory  string
	inList     bool // continuation lines are each a hash of listKind, a size and a name
	listKind   Algorithm
	listed     []File
	places     map[string]int // in listed
}

// An armor is a place in a clearsigned file.
type armor uint8

const (
	inText armor = iota
	inHeader
	inMessage
	inSignature
	pastSignature
)

// listedBytes is what a parser takes for each file of a stanza, besides its text.
const listedBytes = 512

func newControlParser(format Format, meter *Meter, visit func(*File)) *controlParser {
	return &controlParser{Info: Info{Blank: format == AptList}, format: format, visit: visit, memory: scratch{meter: meter}, binary: File{Size: UnknownSize}}
}

func parseControl(format Format, plain *Plain, visit func(*File)) (Info, error) {
	p := newControlParser(format, plain.meter, visit)
	_, err := io.CopyBuffer(p, plain, make([]byte, smallText/2))
	if err == nil {
		err = p.end()
	}
	return p.Info, err
}

func (p *controlParser) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		end := bytes.IndexByte(rest, '\n')
		if end < 0 {
			p.partial = append(p.partial, rest...)
			break
		}
		line := rest[:end]
		if len(p.partial) > 0 {
			line = append(p.partial, line...)
			p.partial = line[:0]
		}
		p.line(line)
		rest = rest[end+1:]
	}
	if p.read+len(p.partial) > maxRecord {
		return 0, errTooLong
	}
	return len(text), p.countMemory()
}

func (p *controlParser) countMemory() error {
	return p.memory.need(2*(p.read+len(p.partial)) + listedBytes*len(p.listed))
}

// end takes the text's end as that of a stanza, unless it plainly isn't.
func (p *controlParser) end() error {
	if p.Unended = len(p.partial) > 0; p.Unended {
		p.line(p.partial)
		p.partial = p.partial[:0]
	}
	sum := len(p.binary.Sums[SHA256])
	isCut := (p.hasPackage && len(p.binary.Name)+len(p.listed) == 0) || (p.Unended && sum > 0 && sum < SHA256.hexLength())
	if p.endStanza(); isCut || (p.armor != inText && p.armor != pastSignature) {
		return ErrCutOff
	}
	return p.memory.meter.Err()
}

func (p *controlParser) line(line []byte) {
	p.read += len(line) + 1
	if len(line) > 0 && line[len(line)-1] == '\r' {
		line = line[:len(line)-1]
	}
	if p.format == Release && p.isArmor(line) {
		return
	}
	switch {
	case len(line) == 0:
		p.endStanza()
	case line[0] == ' ' || line[0] == '\t':
		if p.inList {
			p.listLine(line)
		}
	case line[0] != '#':
		p.field(line)
	}
}

func (p *controlParser) isArmor(line []byte) bool {
	switch {
	case p.armor == inHeader && len(line) == 0:
		p.armor = inMessage
	case p.armor == inSignature && bytes.HasPrefix(line, []byte("-----END PGP SIGNATURE-----")):
		p.armor = pastSignature
	case p.armor != inText && p.armor != inMessage:
	case string(line) == "-----BEGIN PGP SIGNED MESSAGE-----":
		p.armor = inHeader
	case string(line) == "-----BEGIN PGP SIGNATURE-----":
		p.armor = inSignature
	default:
		return false
	}
	return true
}

func (p *controlParser) field(line []byte) {
	p.Blank, p.inList = false, false
	p.fields++
	colon := bytes.IndexByte(line, ':')
	if colon < 0 {
		p.flaw("%.100q is not a field", string(line))
		return
	}
	var lower [len("checksums-sha256")]byte // apt ignores the case of names
	if colon > len(lower) {
		return
	}
	for i, b := range line[:colon] {
		lower[i] = b | 0x20 // which leaves digits and "-" as they are
	}
	if p.format == Release {
		p.releaseField(lower[:colon], line[colon+1:])
	} else {
		p.packageField(lower[:colon], line[colon+1:])
	}
}

func controlHash(field []byte) (_ Algorithm, known bool) {
	switch string(field) {
	case "md5sum":
		return MD5, true
	case "sha1":
		return SHA1, true
	case "sha256":
		return SHA256, true
	case "sha512":
		return SHA512, true
	}
	return 0, false
}

func (p *controlParser) releaseField(name, value []byte) {
	switch {
	case string(name) == "date" && p.stanzas == 0:
		p.Date = string(bytes.TrimSpace(value))
	case string(name) == "valid-until" && p.stanzas == 0:
		p.ValidUntil = string(bytes.TrimSpace(value))
	default:
		p.listKind, p.inList = controlHash(name)
	}
}

func (p *controlParser) packageField(name, value []byte) {
	const repeated = "a package repeats a field, as when an empty line is missing before %.100q"
	switch string(name) {
	case "package":
		if p.hasPackage {
			p.flaw(repeated, string(bytes.TrimSpace(value)))
			p.emit()
		}
		p.hasPackage = true
	case "filename":
		if len(p.binary.Name) > 0 {
			p.flaw(repeated, string(bytes.TrimSpace(value)))
			p.emit()
		}
		p.binary.Name = append(p.binary.Name, bytes.TrimSpace(value)...)
	case "size":
		p.binary.Size = p.size(bytes.TrimSpace(value))
	case "directory":
		p.directory = string(bytes.TrimSpace(value))
	case "files":
		p.listKind, p.inList = MD5, true
	case "checksums-sha1", "checksums-sha256", "checksums-sha512":
		p.listKind, p.inList = controlHash(name[len("checksums-"):])
	default:
		if algorithm, known := controlHash(name); known {
			p.binary.setSum(algorithm, bytes.TrimSpace(value))
		}
	}
	if p.inList && len(bytes.TrimSpace(value)) > 0 {
		p.listLine(value)
	}
}

func cutWord(text []byte) (word, rest []byte) {
	text = bytes.TrimSpace(text)
	if end := bytes.IndexAny(text, " \t"); end >= 0 {
		return text[:end], bytes.TrimSpace(text[end:])
	}
	return text, nil
}

func (p *controlParser) listLine(line []byte) {
	sum, rest := cutWord(line)
	sizeText, name := cutWord(rest)
	if len(name) == 0 || len(bytes.Trim(sum, "0123456789abcdefABCDEF")) > 0 {
		p.flaw("%.200q is not a hash, a size and a name", string(line))
		return
	}
	if p.countMemory() != nil {
		return
	}
	size := p.size(sizeText)
	at, known := p.places[string(name)]
	if !known || p.listed[at].Size != size {
		if p.places == nil {
			p.places = map[string]int{}
		}
		at, p.places[string(name)] = len(p.listed), len(p.listed)
		p.listed = append(p.listed, File{Name: bytes.Clone(name), Size: size})
	}
	p.listed[at].setSum(p.listKind, sum)
}

func (p *controlParser) endStanza() {
	if p.fields == 0 {
		return
	}
	names := len(p.binary.Name) > 0 || len(p.listed) > 0
	switch {
	case p.format == Release && p.stanzas > 0 && names:
		p.flaw("it has hashes after an empty line, where apt stops reading")
	case p.format == Release:
	case !p.hasPackage:
		p.flaw("a stanza has no Package field")
	case !names:
		p.flaw("it names no file for a package")
	}
	p.emit()
	p.stanzas++
	p.fields, p.hasPackage, p.inList = 0, false, false
}

// emit visits the files of a binary package, a source package or a Release.
func (p *controlParser) emit() {
	if len(p.binary.Name) > 0 {
		p.Recognized, p.read = true, 0
		p.visit(&p.binary)
		p.listed = p.listed[:0]
	}
	for i := range p.listed {
		file := &p.listed[i]
		if p.Recognized = true; p.format != Release { // which is one record, whatever its empty lines
			p.read = 0
		}
		if name := string(file.Name); p.format == Release && (name == "Release" || name == "InRelease" || name == "Release.gpg") {
			continue // apt-ftparchive lists the start of its own output, and scripts the last run's signatures
		}
		if p.memory.meter.err != nil {
			break
		}
		inFolder := *file
		if p.directory != "" {
			inFolder.Name = []byte(path.Join(p.directory, string(file.Name)))
		}
		p.visit(&inFolder)
	}
	p.binary.reset()
	p.listed, p.directory = p.listed[:0], ""
	p.places = nil
}
