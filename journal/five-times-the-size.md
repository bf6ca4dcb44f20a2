# Five and ten times the size
