# A durable queue

Of 1,000 independent runs started from Python on a healthy cluster, 20 to 30% never landed. Workers refused them, and the client gave up after 30 s.
Nothing could hold a run that no worker had room for.
