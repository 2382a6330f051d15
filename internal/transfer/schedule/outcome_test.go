package schedule

import "testing"

func TestAJobStaysWithASourceThatDeliversBetweenItsFailures(t *testing.T) {
	b := onLink(t, megabit)
	b.peer("flaky", near)
	job := b.want(100, 30_000)
	for round := 0; !job.Done(); round++ {
		plan := b.Next(b.now)
		if len(plan.Failed) > 0 {
			t.Fatalf("the job failed in round %d", round)
		}
		b.now = b.now.Add(near)
		if round%2 == 0 {
			b.end(Failed, plan.Start...)
		} else {
			b.answer(plan.Start...)
		}
	}
}
