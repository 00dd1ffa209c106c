# The worst that liars can do to elected authors

The rules for dismissal and election were replaced, so `worst` and `next:N` were written afresh, by someone who had not written those rules.
