"""A recorder and a checker that are written from the documents, without the product's code."""
