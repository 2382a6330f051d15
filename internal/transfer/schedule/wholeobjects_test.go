package schedule

import "testing"

func TestAnObjectWhosePartsDidNotFitIsAskedForWholeOnlyOnce(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("a", far)
	b.want(1, 3*coldRequest)
	parts := b.next()
	b.expect(len(parts) > 2, "it was asked for in %d requests", len(parts))
	b.Mismatched(parts[0].Wants[0])
	var again []*Request
	for _, r := range parts { // their replies end one by one
		b.end(Answered, r)
		again = append(again, b.next()...)
	}
	b.expect(len(again) == 1 && again[0].To == 0, "it was asked for %d more times", len(again))
}

func TestObjectsThatMustComeWholeAreNotAskedForAgainWhileTheyArrive(t *testing.T) {
	const size, rate = 250_000, 100 * megabit
	b := onLink(t, rate)
	b.window.gain = maxGain
	b.peer("a", 60*ms).limit = maxLimit
	for _, want := range b.want(20, size).Wants() {
		b.Mismatched(want)
	}
	started := b.next()
	b.expect(len(started) == 20, "%d requests started", len(started))
	b.peer("quicker", ms)
	again := b.pass(750*ms, func() {
		for _, r := range started {
			b.bring(r, size/160) // at half of the link's rate
		}
	}).Start
	b.expect(len(again) == 0, "%d were asked for again", len(again))
}

func TestAnObjectThatMustComeWholeIsNotAskedOfAQuickerSourceToo(t *testing.T) {
	b := onLink(t, gigabit)
	b.peer("a", far)
	b.Mismatched(b.want(1, 250_000).Wants()[0])
	b.one()
	b.peer("quicker", ms)
	b.expect(len(b.pass(far).Start) == 0, "it was asked for again while on time")
}
