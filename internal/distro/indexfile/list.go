package indexfile

import (
	"cmp"
	"hash/maphash"
	"iter"
	"path"
	"slices"
)

// A List is a parsed index, as the origin keeps it: about 100 bytes a package. It never changes.
type List struct {
	Info
	// Primaries are a Repomd's lists of packages.
	Primaries Primaries
	parts     []*part
	bytes     int
}

// Primaries has the name of each form of an rpm repository's list of packages. Any may be "".
type Primaries struct {
	XML, Zchunk, Database string
	// Sum is the XML file's hash in hex, which a database that was made from it holds.
	Sum string
}

// Note takes each file that a Repomd names.
func (p *Primaries) Note(file *File) {
	switch file.Role {
	case AsXML:
		p.XML = recordOf(file).Name
		longest := slices.MaxFunc(file.Sums[:], func(a, b []byte) int { return len(a) - len(b) })
		p.Sum = string(longest[:min(len(longest), SHA512.hexLength())])
	case AsZchunk:
		p.Zchunk = recordOf(file).Name
	case AsDatabase:
		p.Database = recordOf(file).Name
	}
}

// Forms yields the names that it has, each with its format.
func (p Primaries) Forms() iter.Seq2[Format, string] {
	return func(yield func(Format, string) bool) {
		_ = (p.XML == "" || yield(Primary, p.XML)) && (p.Zchunk == "" || yield(Primary, p.Zchunk)) && (p.Database == "" || yield(PrimaryDatabase, p.Database))
	}
}

// ReadList parses an index, but for what it can take from an earlier version, which may be nil.
// After an error the list has only its Info.
func ReadList(format Format, plain *Plain, earlier *List) (*List, error) {
	if format == AptList {
		return readSegments(plain, earlier)
	}
	list, all := &List{}, &builder{meter: plain.meter}
	var err error
	list.Info, err = Parse(format, plain, func(file *File) {
		list.Primaries.Note(file)
		all.add(file)
		if format == Pacman {
			all.addSignature(file)
		}
	})
	records := all.end()
	if list.Folder != "" {
		records.each(func(r Record) bool {
			r.Name = path.Join(list.Folder, r.Name)
			all.addRecord(r)
			return plain.meter.err == nil
		})
		records = all.end()
	}
	if err == nil {
		err = plain.meter.Err()
	}
	if err != nil || list.Elsewhere {
		return &List{Info: list.Info}, err
	}
	list.add(records)
	return list, nil
}

func (l *List) add(p *part) {
	l.parts = append(l.parts, p)
	l.bytes += p.bytes
	l.Flaw = cmp.Or(l.Flaw, p.flaw)
	l.Recognized = l.Recognized || len(p.blocks) > 0
}

// Bytes is about how much memory the list takes.
func (l *List) Bytes() int { return l.bytes }

// Digest is the same for lists that name the same files, whatever their text and its order. It holds only within one process.
func (l *List) Digest() Name {
	digest := Name(maphash.Comparable(seed, l.Primaries))
	for _, p := range l.parts {
		digest += p.digest
	}
	return digest
}

// Records yields them in the index's order.
func (l *List) Records() iter.Seq[Record] { return l.Without(Subset{}) }

// A Subset remembers some of a list's records, in 8 bytes each.
type Subset struct{ parts, records Names }

// Bytes is how much memory it takes.
func (s Subset) Bytes() int { return nameBytes * (cap(s.parts) + cap(s.records)) }

// Has reports whether it has a record.
func (s Subset) Has(r Record) bool { return len(s.records) > 0 && s.records.Has(r.Key()) }

// Except returns all the records but those with some keys.
func (l *List) Except(keys Names) Subset {
	var parts, records []Name
	for _, p := range l.parts {
		isWhole := true
		p.each(func(r Record) bool {
			if key := r.Key(); keys.Has(key) {
				isWhole = false
			} else {
				records = append(records, key)
			}
			return true
		})
		if isWhole {
			parts = append(parts, p.digest)
		}
	}
	return Subset{NewNames(parts), NewNames(records)}
}

// Without yields the records that a subset, which may be of another list, lacks.
func (l *List) Without(known Subset) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, p := range l.parts {
			if !known.parts.Has(p.digest) && !p.each(func(r Record) bool { return known.Has(r) || yield(r) }) {
				return
			}
		}
	}
}

// Names returns every step of the records' paths, in about 12 bytes a package.
func (l *List) Names(meter *Meter) (Names, error) {
	count := 0
	for _, p := range l.parts {
		for _, b := range p.blocks {
			count += len(b.steps)
		}
	}
	if err := meter.Take(2 * nameBytes * count); err != nil { // since they are sorted into a copy
		return nil, err
	}
	names := make([]Name, 0, count)
	for _, p := range l.parts {
		for _, b := range p.blocks {
			names = append(names, b.steps...)
		}
	}
	return NewNames(names), nil
}

// Mentioning yields the records that have one of some steps in their paths.
func (l *List) Mentioning(names Names) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		if len(names) == 0 {
			return
		}
		for _, p := range l.parts {
			mayMention := slices.ContainsFunc(p.blocks, func(b block) bool { return slices.ContainsFunc(b.steps, names.Has) })
			if mayMention && !p.each(func(r Record) bool { return !names.HasStepOf(r.Name) || yield(r) }) {
				return
			}
		}
	}
}
