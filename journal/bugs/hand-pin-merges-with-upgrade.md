# A pin that was added by hand merged with an upgrade

- **Found by.** A tester, a model that wrote none of the code, suspected it from reading 9887434. A model that also wrote the fix showed it with `merge-file`.
- **How it showed.** Both landed in a compiled requirements.txt, though the file cannot tell whether they agree.
- **Cause.** Such a pin clashed only with others like it.
- **Fix.** It clashes with every change of a pin.
- **Test.** `TestCases`, whose new case fails without the fix.
