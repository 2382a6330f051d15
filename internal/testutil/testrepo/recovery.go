package testrepo

// GiveUpAfter shows at the origin the key list of a recovery that has kept no version after last.
// Nothing can be published afterwards.
func (r *Repo) GiveUpAfter(last uint64) {
	r.keys = r.keys.Recover(NewSigner().Public(), last)
	check(r.Origin.board.PostKeyList(Must(r.rootKey.SignKeyList(r.keys))))
}
