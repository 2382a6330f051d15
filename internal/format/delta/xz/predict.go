package xz

import (
	"math/bits"
	"slices"
	"sort"
)

const (
	// maxRuns bounds the earlier runs that are remembered.
	maxRuns = 1 << 16
	// oldGuesses is how many of the old file's next matches lend their distances.
	oldGuesses = 3
	// The sources of a distance are those, the old file's last match, the recent distances, and none.
	sources = oldGuesses + 1 + 4 + 1
	// sizeClasses divide lengths.
	sizeClasses = 10
)

// A predictor codes a new file's chunks and tokens by what the old file has at the same text, in either direction.
//
// After an edit two runs of a compressor keep choosing between much the same matches, but not alike.
// So a token is the old one, or else has a distance that is nearby in either file, and mostly runs as far as it can.
type predictor struct {
	coder
	history
	older *reader
	// nextRun is the encoder's.
	nextRun func(last run) (run, error)

	run     run
	runs    []run // so far, joined where they touch
	tokenAt int   // the place of the old file's first unread token
	passed  token // its last match before that
	hits    uint32

	// What is known at the place that is being coded.
	newer    *text
	place    int
	oldPlace int
	expected []byte // the text from there on, or none outside a run

	headers, framing, literals [256]chance
	sizes                      [3]number
	isSame                     [2][3][2][2][8][sizeClasses]chance
	isLiteral                  [2][2][2][sizeClasses]chance
	isExpected                 [2]chance
	isSource                   [sources][2][3][sizeClasses]chance
	isLongest                  [sources][2][sizeClasses]chance
	isShorter                  chance
	endsAsOld                  [2][sizeClasses]chance
	shortfalls                 [sizeClasses]number
	lengths, distances         number
	isUsualForm                [2][sources]chance
	forms                      [8]chance
}

// A number has the chances for values of any size.
type number [64]chance

func (c *coder) number(chances *number, value int) int {
	least, count := slotRange(c.tree(chances[:], slotOf(uint32(value))))
	return int((least + c.plain(count, uint32(value)-least)) & (1<<31 - 1))
}

func sizeClass(length int) int {
	if length < 5 {
		return length
	}
	return min(bits.Len(uint(length-1))+2, sizeClasses-1)
}

// codeChunk codes all but a chunk's tokens.
func (p *predictor) codeChunk(c chunk, place int) (chunk, error) {
	size := p.number(&p.sizes[0], len(c.framing))
	if size > maxFraming {
		return c, unfit("a chunk has too much framing")
	}
	if p.decoding {
		c.framing = make([]byte, size)
	}
	for i, b := range c.framing {
		c.framing[i] = byte(p.tree(p.framing[:], uint32(b)))
	}
	if c.control = byte(p.tree(p.headers[:], uint32(c.control))); c.control != controlEnd {
		c.size = 1 + p.number(&p.sizes[1], c.size-1)
	}
	if c.hasProperties() {
		c.properties = byte(p.plain(8, uint32(c.properties)))
	}
	if c.resetsDictionary() {
		c.dictionary = p.number(&p.sizes[2], c.dictionary)
	}
	if !c.isValid() || c.size < 0 || p.overran() {
		return c, unfit("a chunk's header is wrong")
	}
	p.begin(&c, place)
	return c, nil
}

func (p *predictor) codeRun() (err error) {
	var r run
	if !p.decoding {
		if r, err = p.nextRun(p.run); err != nil {
			return err
		}
	}
	start := p.run.next(0, 0, 0)
	skipOlder, skipNewer := p.number(&p.lengths, r.older-start.older), p.number(&p.lengths, r.newer-start.newer)
	length := p.number(&p.lengths, r.length)
	if max(skipOlder, skipNewer) > maxEdit || length > maxRun || skipNewer == 0 && length == 0 {
		return unfit("a run is out of range")
	}
	p.run = p.run.next(skipOlder, skipNewer, length)
	if len(p.runs) == maxRuns {
		p.runs = slices.Delete(p.runs, 0, maxRuns/2)
	}
	if skipOlder != skipNewer || len(p.runs) == 0 {
		p.runs = append(p.runs, p.run)
	}
	return p.passTo(start.older)
}

// passTo drops the old tokens that end by a place, and reads a match's length beyond it.
func (p *predictor) passTo(place int) error {
	old := p.older
	old.keep = place
	if place+maxLength > old.text.end() {
		if err := old.readTo(place + maxLength); err != nil {
			return err
		}
	}
	for len(old.tokens) > 0 && p.tokenAt+int(old.tokens[0].length) <= place {
		if old.tokens[0].form != formLiteral {
			p.passed = old.tokens[0]
		}
		p.tokenAt += int(old.tokens[0].length)
		old.tokens = old.tokens[1:]
	}
	return nil
}

// code codes the token at a place of the new text, in a chunk that ends at end. It reads only the text before that place.
func (p *predictor) code(newer *text, place, end int, t token) (token, error) {
	for place >= p.run.newer+p.run.length {
		if err := p.codeRun(); err != nil {
			return t, err
		}
	}
	p.newer, p.place, p.expected = newer, place, nil
	if place >= p.run.newer {
		p.oldPlace = place - p.run.newer + p.run.older
		if err := p.passTo(p.oldPlace); err != nil {
			return t, err
		}
		p.expected = p.older.text.from(p.oldPlace, min(maxLength, end-place))
	}
	same := false
	if len(p.expected) > 0 {
		t, same = p.codeSame(t)
	}
	if !same {
		t = p.codeOther(t)
	}
	p.hits = p.hits<<1&7 | bitOf(same)
	validLength := t.length <= maxLength && (t.length > 1 || t.length == 1 && t.form != formMatch && t.form <= formRepeat)
	if t.form >= forms || !validLength || !p.allows(t, place, end) {
		return t, unfit("a token is out of range")
	}
	p.add(t)
	return t, nil
}

// codeSame says whether a token is the rest of the old one.
func (p *predictor) codeSame(t token) (token, bool) {
	old := p.older.tokens[0]
	guess := literal(p.expected[0])
	length := min(p.tokenAt+int(old.length)-p.oldPlace, len(p.expected))
	goesOn := false
	if distance := p.moved(old.distance); old.form != formLiteral && p.reaches(p.place, distance) && (length > 1 || distance == p.recent[0]) {
		guess = token{form: p.usualForm(distance), length: uint16(length), distance: distance}
		goesOn = length < len(p.expected) && p.copied(distance, length) == p.expected[length]
	}
	chance := &p.isSame[p.inStep()][min(old.form, formRepeat)][bitOf(guess.form >= formRepeat)][bitOf(goesOn)][p.hits][sizeClass(length)]
	if p.flag(chance, t == guess) {
		return guess, true
	}
	return t, false
}

func (p *predictor) inStep() uint32 { return bitOf(p.tokenAt == p.oldPlace && len(p.expected) > 0) }

// moved turns the distance of an old match into the one at which the new file has the same text.
func (p *predictor) moved(distance uint32) uint32 {
	from := p.oldPlace - int(distance)
	if from >= p.runs[len(p.runs)-1].older {
		return distance
	}
	r := p.runs[max(sort.Search(len(p.runs), func(i int) bool { return p.runs[i].older > from })-1, 0)]
	return uint32(p.place - (from - r.older + r.newer))
}

func (p *predictor) usualForm(distance uint32) form {
	if i := slices.Index(p.recent[:], distance); i >= 0 {
		return formRepeat + form(i)
	}
	return formMatch
}

// copied returns the byte that a match would give after so many of the expected ones.
func (p *predictor) copied(distance uint32, after int) byte {
	if after >= int(distance) {
		return p.expected[after-int(distance)]
	}
	return p.newer.bytes[p.place-p.newer.start-int(distance)+after]
}

// longest returns how much of the expected text a match would give.
func (p *predictor) longest(distance uint32) (length int) {
	if !p.reaches(p.place, distance) {
		return 0
	}
	for length < len(p.expected) && p.copied(distance, length) == p.expected[length] {
		length++
	}
	return length
}

// A guess is a distance, and how far a match would go at it.
type guess struct {
	distance        uint32
	source, longest int
}

// guesses returns the likely distances that fit the expected text, each once.
func (p *predictor) guesses(found []guess) []guess {
	try := func(source int, distance uint32) {
		if slices.ContainsFunc(found, func(g guess) bool { return g.distance == distance }) {
			return
		}
		if longest := p.longest(distance); longest > 1 || distance == p.recent[0] && longest == 1 || len(p.expected) == 0 {
			found = append(found, guess{distance, source, longest})
		}
	}
	for i, distance := range p.recent {
		try(i, distance)
	}
	if len(p.expected) == 0 {
		return found
	}
	source, at := len(p.recent), p.tokenAt
	for _, old := range p.older.tokens {
		if source == len(p.recent)+oldGuesses || at >= p.oldPlace+min(len(p.expected), 32) {
			break
		}
		if at += int(old.length); old.form != formLiteral {
			try(source, p.moved(old.distance))
			source++
		}
	}
	try(sources-2, p.moved(p.passed.distance))
	slices.SortStableFunc(found, func(a, b guess) int { return b.longest - a.longest })
	return found
}

func (p *predictor) codeOther(t token) token {
	guesses := p.guesses(make([]guess, 0, sources))
	best := 0
	if len(guesses) > 0 {
		best = guesses[0].longest
	}
	inRun := bitOf(len(p.expected) > 0)
	oldIsLiteral := bitOf(inRun == 1 && p.older.tokens[0].form == formLiteral)
	if p.flag(&p.isLiteral[inRun][p.inStep()][oldIsLiteral][sizeClass(best)], t.form == formLiteral) {
		if inRun == 1 && p.flag(&p.isExpected[oldIsLiteral], t.value == p.expected[0]) {
			return literal(p.expected[0])
		}
		return literal(byte(p.tree(p.literals[:], uint32(t.value))))
	}
	chosen := guess{source: sources - 1}
	for rank, g := range guesses {
		if p.flag(&p.isSource[g.source][p.inStep()][min(rank, 2)][sizeClass(g.longest)], t.distance == g.distance) {
			chosen = g
			break
		}
	}
	if chosen.source == sources-1 {
		chosen.distance = uint32(p.number(&p.distances, int(t.distance)))
		chosen.longest = p.longest(chosen.distance)
	}
	t.value, t.distance = 0, chosen.distance
	t.length = uint16(min(p.codeLength(chosen, int(t.length)), maxLength+1))
	usual := p.usualForm(t.distance)
	if p.flag(&p.isUsualForm[bitOf(usual == formMatch)][chosen.source], t.form == usual) {
		t.form = usual
	} else {
		t.form = formMatch + form(p.tree(p.forms[:], uint32(t.form-formMatch)))
	}
	return t
}

// codeLength favours the longest match, and then those that end where an old token does.
func (p *predictor) codeLength(g guess, length int) int {
	if g.longest == 0 {
		return p.number(&p.lengths, length)
	}
	var buffer [maxLength]uint16
	ends, end := buffer[:0], p.tokenAt-p.oldPlace
	for _, old := range p.older.tokens {
		if end += int(old.length); end >= g.longest {
			break
		}
		ends = append(ends, uint16(end))
	}
	class := sizeClass(g.longest)
	if p.flag(&p.isLongest[g.source][bitOf(end == g.longest)][class], length == g.longest) {
		return g.longest
	}
	if !p.flag(&p.isShorter, length < g.longest) {
		return p.number(&p.lengths, length)
	}
	for i, end := range slices.Backward(ends) {
		if p.flag(&p.endsAsOld[bitOf(i == len(ends)-1)][sizeClass(g.longest-int(end))], length == int(end)) {
			return int(end)
		}
	}
	return max(g.longest-p.number(&p.shortfalls[class], g.longest-length), 0)
}
