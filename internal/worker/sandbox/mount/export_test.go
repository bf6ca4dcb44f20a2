package mount

// Every test has senders, however few processors the machine has.
func init() { senderPlaces = make(chan struct{}, maxSenders) }
