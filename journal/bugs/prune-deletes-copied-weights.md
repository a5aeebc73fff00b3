# A prune deletes weights that a silent node uses

This is open: `known_issues/prune-deletes-copied-weights.py` shows it and gives its cause.

**Failed attempt.** A prune spared every version while a member was silent and had announced no stop. A crashed host then blocked all prunes until it was forgotten, which the story in `training` about a prune beside a dead host forbids. It was not kept.

**Found by.** Not recorded here. It was a known issue with a script before this attempt.
