# Each election gave a pin a fresh minute

**Who found it.** A tester who read the code, a model that wrote none of it.

**How it showed.** With an election each minute, the pin of a reader that had gone held the horizon for ever.

**Cause.** A leader logged the pin that it had inherited, and the next took that as just heard.

**Fix.** The marks say how long each pin has been silent, in steps of 5 s of a leader's time. Only elections less than 5 s apart still renew it.

**Test.** `TestElectionsGiveAPinNoNewGrace`.
