package fetch

// replySizes predicts a reply's size from the plain bytes that were asked for. It errs low,
// since waiting for bytes that compression has saved would leave a lane idle.
type replySizes struct {
	share float64 // the least that replies have lately had of those bytes
}

// trustGain is how much each reply may raise the share.
const trustGain = 1.0 / 8

func (s *replySizes) expect(plain int) int { return int(s.share * float64(plain)) }

func (s *replySizes) note(plain, received int) {
	s.share = min(s.share+trustGain, float64(received)/float64(plain), 1)
}
