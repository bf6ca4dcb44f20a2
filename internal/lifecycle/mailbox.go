package lifecycle

func (k socket) Poll(mailbox string) ([]byte, bool, error) {
	return k.Branch.Poll(judge{k.session}, mailbox)
}
