package sandbox

func (s *sandbox) isSpare() bool {
	command := s.running.Load()
	return command != nil && command.Spare != nil && command.Spare()
}

func (s *sandbox) evict() {
	if command := s.running.Load(); command != nil && command.Evicting != nil {
		command.Evicting()
	}
	s.init.kill()
}
