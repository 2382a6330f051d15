package consensus

// EndsAs reports whether two copies of a log have the same last entry, and so the same entries.
func (l Log) EndsAs(other Log) bool {
	a, b := l.image.Position(), other.image.Position()
	return a.LastIndex == b.LastIndex && a.LastTerm == b.LastTerm
}
